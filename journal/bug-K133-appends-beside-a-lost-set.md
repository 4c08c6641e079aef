# K133: a restore discards all that set 0 acknowledged after another set was lost

**Found by** an independent tester (a model): 20 of 20 appends, acknowledged and archived up to 32 s before the stop, were missing after the documented restore.

**Cause.** A restore reaches only the generations that every set has archived, and nothing bounded how far set 0 went on. Unreleased code.

**Fix.** An outbox node refuses events with `OUTBOX_UNAVAILABLE` after ten checks in a row, about 17 s, found no serving node in another set. Restoring further would break P7, since the lost set's last entries precede the later ones. Stopping at once would turn every restart of a set into an outage of all appends. **Partly fixed:** the appends of those 17 s are still lost if the set never returns, so the reproduction still fails. Left to try: restore beyond the lost archive where later cuts show that its offsets did not change.

**Test.** `TestAppendsStopWhileAnotherSetIsLost` in `internal/outbox`.

**Cost.** Availability: with several sets, a set without a serving node now stops all appends, which could not be published anyway. One health check a second for each other set.
