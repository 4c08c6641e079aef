# K392: a gateway without coordinators refuses a newer feature group on an old lease

- **Found by** a developer (a model), from a lead.
- **How it showed.** One gateway was cut off from the coordinators, and a group was added and published. A read on an older lease that named it succeeded on the other gateway, and got `INVALID_ARGUMENT` on this one.
- **Cause.** The gateway checked the request against the schema of the newest generation that it knew to be published. Reads with `max_staleness` took the same path.
- **Fix** (`schemaCache.CheckNewest`). Before it refuses, a gateway without confirmations checks a replica's newest schema, which it has fetched after the read arrived. It keeps that schema to accept later reads, and never to name columns.
  Rejected: `COORDINATOR_UNAVAILABLE`, because leases work without coordinators, and clients would retry a misspelled group until their deadline.
- **Test.** `TestLeasedReadWithoutCoordinatorsMayNameANewerGroup`.
- **Cost.** On such a gateway, a read of an unknown group waits for a fetch, which it shares with the reads that arrived before that. If no replica supplies a schema, it fails with `STORE_UNAVAILABLE`.
- **Not covered.** The time until the gateway notices the loss of the coordinators, and an answer from a replica that has not yet applied the group.
