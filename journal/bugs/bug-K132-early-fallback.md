# K132: a bounded read fell back further than it had to

**Found by** `TestLaggingShardFailsOrFallsBack` under the race detector, in 1 of 8 runs.

**Cause.** Both replicas of a shard had lagged recently, so the shard counted as stalled. One refused the query with generation 1. The other had generation 2 and was a few
milliseconds slower, and the first hedge made the read fall back to 1. The answer was within its bound, but not the newest that the shard could serve.

**Fix.** A read falls back before all replicas have answered only if the remaining ones are silent.

**Test.** `TestBoundedReadWaitsForTheSlowerOfTwoLaggingReplicas`, on a simulated clock.

**Cost.** If one replica lags and the other has lagged and then goes silent, the fallback takes 30 ms longer.
