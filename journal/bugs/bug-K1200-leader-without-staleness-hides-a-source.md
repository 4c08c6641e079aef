# K1200: a leader without a staleness does not announce a new source

**Found by** `TestSourceIsNotOpenedWithoutCoordinators`, once, on a starved machine: after `OpenStream(follows_source)` had returned, a `max_staleness` read succeeded with nothing of the source.

**Cause.** A restarted leader knows no staleness until it has published a head that it has read, and sends no table of sources until then. `AnnounceSources` took the gateways' acknowledgements of such confirmations
for proof that they knew the source, and a gateway with a gap below `grant_window` kept its earlier staleness. That lasts a few milliseconds on an idle machine, and as long as the outage while a shard is down.

**Fix.** Whenever the leader has no table, `is_source_unreported` announces a source without a published marker, as before format version 4. Gateways already discard their staleness for it.
They now do so also if a later announcement has overtaken the confirmation.

**Not built.** A table without lags: the new leader does not know the streams whose deletion is unpublished, so gateways would drop them early.
Delaying `OpenStream` until the table exists: no source could be opened while a shard is down.

**Tests.** `TestBoundedReadFailsIfALeaderWithoutStalenessAnnouncesASource` in `test/streams`, and `TestOvertakenConfirmationAnnouncesAnUnreportedSource` in `internal/gateway/selection`.

**Cost.** While a restarted leader knows no staleness and some source has no marker, `max_staleness` reads of other data fail too, and leases on earlier generations lose their `staleness`.
