# K92: a partition leader that was cut from the sequencer kept leading

- **Found by** an independent tester (a model).
- **Symptom:** with one link down, every append to that node's partitions failed, through all nodes.
- **Cause:** its Raft group was healthy, and nothing tied leadership to the `SyncCuts` call.
- **Fix:** outside set 0, a node without a `SyncCuts` message for 500 ms is impaired and hands over. Appends resumed after 0.7 s. Impaired members keep their
  order in elections, because all are impaired while the sequencer is down. In set 0 the partitions already follow the sequencer's leader.
- **Test:** `TestPartitionLeaderThatIsCutFromTheSequencerHandsOver`.
- **Cost:** a sequencer failover that takes over 500 ms can move other sets' leaders away and back.
