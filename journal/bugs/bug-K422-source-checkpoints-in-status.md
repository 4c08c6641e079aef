# K422: large source checkpoints made `genpin status` show an outbox leader as unreachable

- **Found by** a developer (a model), from a lead.
- **How it showed.** With checkpoints of 64 KiB on one node, the command took 1.2 s at 1,000 streams. At 4,200 it listed the node as unreachable with `ResourceExhausted`, and no stream.
- **Cause.** The status of an outbox node has the checkpoints of all partitions that it leads, and must arrive within a second and 256 MiB.
- **Fix.** The request has `omit_source_checkpoints`. The text of `genpin status`, the status page, `genpin shards` and capture set it; the command then took 0.1 s at 4,200 streams. Other callers kept the checkpoints, because a released client could not tell an omitted one from an empty one.
- **Second fix.** A node includes 8 MiB of checkpoints, and marks the other streams with `is_source_checkpoint_omitted`. Asking each node twice, with and without checkpoints, would have kept the old answer up to about 60 MiB, but makes the answer depend on the machine's speed.
- **Tests.** `TestStatusOmitsSourceCheckpointsOnlyOnRequest`, `TestStatusRequestsSourceCheckpointsOnlyForJSON`, `TestStatusMarksTheSourceCheckpointsBeyondItsLimit`.
- **Cost.** One field in two requests, which earlier nodes ignore, and one method of the Go client.
