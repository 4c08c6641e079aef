# K369: a `pebble` host falls behind with half of its documented disk free

- **Found by** an independent tester (a model), as a regression from K342's fix. No release had it.
- **How it showed.** One shard of 50 MiB on a disk of 5 × wrote a checkpoint each second, and applied 1 of 3 MiB/s. Session reads failed.
- **Cause.** Pebble's reserve is twice the data of a shard of up to one memtable, and 5 × lacks that beside the tables and a round. So commits were admitted only while the log was below 1/64 of the data.
- **Fix.** The log may take a quarter of the reserve, and the reserve starts a round only at an eighth. The space of the round is kept as before.
- **Result.** The original case keeps up, with 19 checkpoints in 90 s and a longest delay of 0.5 s. It reported `DISK_FULL` once, after the load.
  Catch-ups on 5 × pass with one shard of 55 MiB and with four of 50 MiB. K360's case with 45 MiB no longer waits for checkpoints.
- **Test.** `TestPebbleReserveLeavesSpaceForALogOnTheDocumentedDisk` in `internal/store/local`.
- **Cost.** Pebble's reserve is up to 32 MiB smaller for each shard. Such a host still writes about four times the checkpoints of 973879a.
