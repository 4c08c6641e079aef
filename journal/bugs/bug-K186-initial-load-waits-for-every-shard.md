# K186: during an initial load, a restarted outbox waits for every shard

**Found by** an independent tester (a model): with nothing published and one shard down, every append failed after a restart of the outbox.

**Cause.** The [head check](bug-K35-appends-on-shortened-history.md) recognised a coordinator leader by its watermark, which is 0 then.

**Fix.** The newest generation that a replica has reported counts too.

**Test.** `TestHeadCheckNeedsNoWatermark`.

**Cost.** None.
