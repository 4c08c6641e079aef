# K131: a slow client's reads blamed a healthy shard

**Found by** `TestClientThatStopsReadingIsRefusedAlone` under the race detector, in 2 of 8 runs of the first release: over 200 reads got `STORE_UNAVAILABLE` with no store fault.

**Cause.** Probably reads that had waited for their client until just before their deadline, and reached it at a store. Those runs left no more detail, so this comes from reading the code.

**Fix.** The gateway's loop answers `OVERLOADED` instead of starting a read that has less time left than it has waited. The test passed 102 runs under the race detector, 90 of them on 2 busy CPUs.

**Test.** `TestDeadlineOfABlockedClientDoesNotBlameTheShard` gets the same error without that rule.

**Cost.** None.
