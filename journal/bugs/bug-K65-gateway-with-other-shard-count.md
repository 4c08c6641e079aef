# K65: a gateway with another shard count answers wrongly

**Found by** an independent tester (a model): a gateway with an edited `shard_count` was healthy, and omitted documents and customers.

**Cause.** Only a data directory recorded the fixed settings, and a gateway has none.

**Fix.** Every call between nodes carries the header `genpin-layout`: the counts of shards, partitions and outbox sets, and the names of the coordinators and outbox nodes. The receiver
compares it once, where it admits the call, and refuses with `IDENTITY_MISMATCH` and the differing settings. The gateway adds that text to its errors and to `/healthz`.
The comparison follows authorization, so that a caller without credentials learns no names.

Rejected: a field in each protocol would need a check in each service, and a checksum alone could not name the difference.

**Test.** `TestCallsFromAnotherLayoutAreRefused` and `TestPermittedChangesKeepTheLayout` in `internal/node`; `TestGatewayWithOtherLayoutAnswersNoRead` in `internal/gateway`.

**Cost.** About 250 bytes for each stream, and nothing for each message. Nodes of the first release, and adapters that do not use `storekit`, neither send nor check the header.
