# K295: a slow transfer to a peer pauses the only replica that is in sync

- **Found by** a search for the mistake of K283, and shown on real processes with a proxy that limits a replica to 3 MB/s.
- **How it showed.** While an emptied replica fetched 143 MiB, its sibling reported `history full`, publication stalled, and 18 reads with `max_staleness` failed, of one a second. None failed without the limit, or after the fix.
- **Cause.** `SendCheckpoint`, which also serves `ListItems`, held its snapshot for as long as the transfer made progress.
- **Fix** (`internal/store/shard/spool.go`). Transfers spool as backups do. The spool is now a queue that is read while it is written, because a peer abandons a transfer after 3 s of silence. Concurrent snapshots get different files, and check the free space before each chunk.
- **Without the space.** Failing every transfer that cannot be spooled might never rebuild the replica, and failing none paused the source. So the receiver says whether it has another source. It does until the backups and the outbox have both failed it; only then may the sender pause. A listing of items for capture has no other source.
- **Test.** `TestSlowTransfersDoNotPauseTheReplica`, and `internal/store/shard/spool_test.go`.
- **Cost.** Each slow transfer takes disk space of up to one shard on its source until it ends.
