# K255: the growth test stopped a host before its replacement had every shard

**Found by** a CI run beside other work: `TestGrowthFailsNoRead` got 360 `STORE_UNAVAILABLE` errors that named the stopped host.

**Wrong guess.** That a starved gateway learned the new route late.

**Cause.** The test. With the gateway's routes added to the error, 8 of 60 runs under the race detector showed one shard without any listed replica.
The test waited for any shard of the new host to be in sync, which was enough while a process held one shard. It then stopped the only replica of the other shard.

**Fix.** It waits for all shards of the host, as the documented procedure does. Its load and assertions are unchanged.

**Cost.** None.
