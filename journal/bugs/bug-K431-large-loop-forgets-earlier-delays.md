# K431: a read that moves to the loop of large reads blames a healthy shard for its earlier delay

- **Found by** an independent tester (a model), from the code, and confirmed by a developer (a model).
- **How it showed.** In the gateway's simulation, a read that had queued in the main loop, or had waited there for a blocked publication, got `STORE_UNAVAILABLE` for a healthy shard at its deadline (LOOP-6).
- **Cause.** The times of saturation and the wait for the generation were state of the first loop.
- **Fix.** The read carries them in `Header.EarlierDelays`.
- **Tests.** `TestOversizedReadThatWasQueuedNamesNoShard`, `TestOversizedReadThatStartsLateNamesTheCauseOfItsWait`.
- **Cost.** 32 bytes for each read.
