# K137: a repeated drain reports success too early

**Found by** an independent tester (a model): with the drained host paused for 2 s, the command exited with 0 before any other host had the shard.

**Cause.** A repetition has no changes, so it watched only the drained host, and a disconnected host has no moves. Unreleased code.

**Fix.** While such a host is disconnected, the command waits for every move of the store.

**Test.** `TestRepeatedDrainWaitsWhileItsHostIsDisconnected` in `internal/cli`.

**Cost.** A repeated drain of a lost host also waits for unrelated moves of that store.
