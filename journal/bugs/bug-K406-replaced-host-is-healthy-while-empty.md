# K406: a replaced host passed its health check while the shards of its placement were empty

- **Found by** an independent tester (a model).
- **How it showed.** A host with `shards: []` and an empty directory answered 200 while it was `copying`. Its sibling, which had the shards in the cluster file, answered 503.
- **Cause.** Every shard that a directive added was taken for a move to a running host, which must not fail that host's check.
- **Fix.** A shard that is added under the placement version of the process's first directive counts at once, like a configured or stored one.
  Before that directive, such a host cannot know that it has shards. `docs/monitoring.md` states that, and the exception for moves.
- **Test.** `TestEmptyShardFailsTheHealthCheckUnlessItIsMovedToTheRunningHost` in `internal/store`. In the tester's script both hosts answer 503.
- **Cost.** None.
