# K1376, K1396: an erasure ends or hangs a host

Independent testers (models) found both on real processes.

**K1376.** Erasing a node with 240,000 reversible edges and ids of 1,024 bytes ended its hosts with `record has 1111920033 bytes`, at every start.
All deletes of a generation are one batch, a batch was one record of the commit log, and a record has at most 1 GiB.

A batch above 64 MiB is now logged as fragments, and replay applies it only with its last one. That needs no raise of the format, because `d64f3d93` refuses a directory that this release has opened.
The `postgres` engine had the same limit in its statements, and now divides them at 16 MiB. Admission counts the size after the expansion. The expansion keeps
the deletes encoded, without an object for each row, and a repeated erasure of one entity no longer visits its rows again, which was one of the three cases of K1385.

The deletes are still one generation, so the pause and the memory grow with the entity: for these 1.1 GB of keys the host took 6.3 GiB with `disk`, and 8 GiB with `memory` and `postgres`.
A host that was killed between two fragments applied the erasure after its restart. A host of `d64f3d93` in this state applied the erasure 22 s after its start with the new binary.
Tests: `TestLargeBatchIsLoggedInBoundedRecordsAndCommittedByTheLast` and `TestLargeCommitTakesSeveralStatements`.

**K1396.** If the database's connections became silent during the scan for an erased entity, the host waited for ever, and nothing was published.
The scan called the backend without the progress timer of all other snapshots. Its scan and its lookups now fail after 30 s without progress, and the shard is loaded again.
Test: `TestErasureTimesOutOnASilentBackend`.
