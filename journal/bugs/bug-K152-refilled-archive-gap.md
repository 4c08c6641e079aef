# K152: a replaced backup location cannot be restored

**Found by** an independent tester (a model): every shard had a new backup and the archive was current, yet `genpin restore` found no generation.

**Cause.** After a gap the archive began with the newest generation, so it did not reach a backup that a store had written just before. Unreleased code.

**Fix.** It begins with the oldest generation that the logs have, found by binary search. The logs keep everything since the location became unreachable.

**Test.** `TestLostArchiveBeginsWithTheOldestGenerationOfTheLog` in `internal/outbox`.

**Cost.** The first upload after such a loss is larger.
