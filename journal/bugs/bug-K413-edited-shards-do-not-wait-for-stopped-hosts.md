# K413: the document said that an edit of `shards` waits for every other host of the shard

- **Found by** an independent tester (a model).
- **How it showed.** A host deleted a shard that the file had given to a host that never started. One replica remained, and no data was lost.
- **Cause.** `listTargetNodes` counts a host of the cluster file only while it is connected, because each host reports its own `shards`. A coordinator's file may be older.
- **Fix.** `docs/configuration.md` says so, and to start the new host first. The behavior is unchanged; `genpin shards` does wait for a host that is down.
- **Test.** None: only a document changed.
- **Cost.** None.
