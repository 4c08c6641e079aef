# K1590: the error of a shard with only excluded replicas names no cause

- **Found by** a model that examined why `TestGrowthFailsNoRead` had failed on a starved machine: 1,420 reads got "no replica is known to answer".
- **Cause.** A host that answers nothing for 2 s gets only probes until it answers. The reads that were waiting get "no answer for 2s". Later reads were never sent to it, so they had no failure of their own, and got the text for a shard without routes.
- **Fix.** Such a read reports the failure of a replica's link. Its reason, `STORE_UNAVAILABLE`, is unchanged.
- **Cost.** A loop over the replicas, only for a query that has failed.
- **Test.** `TestReadOfAShardWithExcludedReplicasNamesTheirSilence` fails without the fix, with the same text.
