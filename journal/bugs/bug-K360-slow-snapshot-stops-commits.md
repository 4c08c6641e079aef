# K360: one slow listing stops publication on a disk of the documented size

- **Found by** an independent tester (a model).
- **How it showed.** One client read `ListItems` for 150 s from a shard of 57 MiB, beside 2 MiB/s of overwrites, on a disk of 227 MiB. Checkpoints stopped, and the disk stayed full.
  After K341, the host reported `DISK_FULL` and committed nothing until the listing ended, with 58 MiB of the disk used. Slow backups and transfers use the same snapshot.
- **Cause.** An open snapshot delays collection, and was spooled only halfway to `history_budget`, however small the disk.
  1. The estimate of the next checkpoint counted the uncollected versions below the floor, which a checkpoint omits.
  2. Some uncollected versions do take disk space: tombstones in checkpoints, and all of them in Pebble's tables. Both stopped commits in variants of the case.
  3. With `pebble`, a spool file had to leave all of the engine's reserve (K342), which the documented size lacks for a shard of about one memtable.
- **Fix.**
  1. `internal/store/local/history.go` counts what was superseded above the floor, and the estimate uses that.
  2. A snapshot is also spooled once the stored bytes have grown by 1/64, if five times that growth would take the space of the spool file.
  3. A spool file leaves a quarter of Pebble's reserve, and the log may take 1/16 of it. `TestCommitsLeaveTheSpaceOfPebbleFlushes` expects these amounts now.
- **Result.** The original case passes without a pause, and so do its variants with deletes and with `pebble`.
  With `pebble` shards of 30 to 100 MiB and 4 MiB/s of uniform overwrites, every sampled write was readable within 1.6 s. Slow backups and transfers were not run on real processes.
- **Tests.** `TestCheckpointEstimateOmitsHistoryThatASnapshotRetains` and `TestCommitsLeaveTheSpaceOfPebbleFlushes` in `internal/store/local`, and `TestSnapshotIsSpooledBeforeItsGarbageFillsTheDisk` in `internal/store/shard`.
- **Cost.** Two more reads of the engine's statistics for each commit, and 16 bytes for each commit above the floor. Small disks spool sooner.
  Beside a spool file, a `pebble` shard of 45 or 60 MiB on a disk of exactly the documented size wrote nearly a checkpoint a second, and reported `DISK_FULL` briefly while commits waited for one, until K369. No format changed.
