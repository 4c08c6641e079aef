# K422: large source checkpoints made `genpin status` show an outbox leader as unreachable

- **Found by** a developer (a model), from a lead.
- **How it showed.** With checkpoints of 64 KiB on one node, the command took 1.2 s at 1,000 streams. At 4,200 it listed the node as unreachable with `ResourceExhausted`, and no stream.
- **Cause.** The status of an outbox node has the checkpoints of all partitions that it leads, and must arrive within a second and 256 MiB.
- **Fix.** The request has `omit_source_checkpoints`. The text of `genpin status`, the status page, `genpin shards` and capture set it; the command then took 0.1 s at 4,200 streams. `--json` and callers that do not set it keep the checkpoints, and so the limit, which docs/api.md states: a released client could not tell an omitted checkpoint from an empty one.
- **Tests.** `TestStatusOmitsSourceCheckpointsOnlyOnRequest`, `TestStatusRequestsSourceCheckpointsOnlyForJSON`. What remains is an expected failure: `TestStatusListsOutboxNodeWithLargeSourceCheckpoints`.
- **Cost.** One field in two requests, which earlier nodes ignore, and one method of the Go client.
