# K66: a replica whose file lacks an outbox set loses that set's transactions

**Found by** an independent tester (a model): an empty replica with one outbox set too few was in sync, answered reads, and replaced the good backups.

**Cause.** An empty directory has no identity file, and no call compared the number of sets.

**Fix.** The layout header of [K65](bug-K65-gateway-with-other-shard-count.md). The outbox, the coordinators, its peers and the gateways all refuse such a replica, so it gets no data, no route, and no directive that makes it the backup writer.

**Test.** `TestCallsFromAnotherLayoutAreRefused` in `internal/node`.

**Cost.** None beyond K65.
