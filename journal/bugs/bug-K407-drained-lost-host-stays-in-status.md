# K407: a lost host stayed in the status after its drain

- **Found by** an independent tester (a model).
- **How it showed.** After `genpin shards drain --without-replacement`, the host's replicas stayed `silent` for 10 minutes, and `GenpinReplicaOutOfSync` began to fire.
- **Cause.** The leader listed every record of a disconnected replica, whatever the placement.
- **Fix.** The status, and so the metrics, omit a disconnected replica whose shard the placement has taken from its host. It stays listed if no other replica serves the shard, or if it held a generation above the outbox's head.
  The record itself is kept, so publication and the head check are unchanged.
- **Test.** `TestDisconnectedReplicaIsObsoleteOnceDrained` in `internal/coordinator`. In the tester's script the host is gone from the status.
- **Cost.** None.
