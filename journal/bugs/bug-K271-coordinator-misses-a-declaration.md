# K271: after a failover, bounded reads succeed without a new source's data

**Found by** an independent tester (a model). While a shard was down, a coordinator follower was paused from before `OpenStream(follows_source)` until the first marker was appended.
Once it led, a read with `max_staleness` 20 s succeeded with nothing of the source.

**Cause.** Coordinators and gateways dropped their staleness only if they observed the period in which the source had no marker. Nothing showed afterwards that there had been one (a gap in K148).

**Fix.** The cut that takes a first marker records its predecessor as `SourceProgress.unreported_generation`, and later cuts keep it. The sequencer cannot miss that change, because `OpenStream` waits for a cut.
A coordinator discards its samples whenever the number rises, and passes it on in every publication, where gateways do the same (K272).
A new leader's status and metrics now omit staleness before its own read of the head, as its confirmations did.
`AnnounceSources` also no longer counts a head that awaits its check after a restart, because the sources of such a head are not recorded. That case was found by reading, and has no test.

**Limits.** A sequencer leader of an earlier release does not set the field, and drops it at the partition's next entry. So the gap remains for a source that is added during a rolling upgrade.

**Tests.** `TestLeaderThatSeesASourceOnlyAfterItsFirstMarkerConfirmsNoStaleness` in `test/streams`, `TestFirstMarkerInvalidatesTheSamplesBeforeAMissedDeclaration` in `internal/coordinator`,
and `TestCutsKeepTheLastGenerationBeforeAFirstMarker` in `internal/outbox/sequencer`.

**Cost.** One varint in each publication, and one in each cut for each partition with a source. Earlier releases ignore both.
After a coordinator failover during an outage of the outbox, `genpin status` shows an unknown staleness.
