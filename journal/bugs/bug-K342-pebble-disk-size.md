# K342: a `pebble` host fills a disk of the documented size

- **Found by** an independent tester (a model). A host of 4 shards with 405 MiB of data on a disk of 892 MiB became `DISK_FULL` under overwrites, and stayed so.
- **Cause.** Pebble's tables are a further copy of the data, with obsolete versions. The sizing table did not count them: tables, checkpoints and one more shard exceed 2.1 × without any log.
  The space logic saw the existing tables in the free space, but kept nothing for the next flush and compaction, which all shards of a host reach at about the same time.
- **Fix.** The engine reports `ReservedDiskBytes`, twice the lesser of its data and a memtable. Rounds start that much earlier, and spool files and commits (K341) leave it free.
  It is an estimate, so it delays commits only while the log exceeds 1/64 of the data. K360 and K369 relaxed both rules. The sizing table gives 5 × for `pebble`. A disk of 2.1 × cannot hold such data, and still fills.
- **Measured** on tmpfs, with random hex values of 4 KiB, through a load, an outage and the catch-up. The tables of a shard of 100 MiB took 1.4 to 2.3 × its data.

  | Shards | Data + history | Disk | Peak | Backlog | Result |
  |---|---|---|---|---|---|
  | 4 | 407 MiB | 2,184 MiB | 1,910 MiB | 960 MiB | caught up, with 13 checkpoints |
  | 4 | 406 MiB | 1,747 MiB | 1,461 MiB | 960 MiB | still catching up after 40 s and 39 checkpoints; serving after a restart |
  | 1 | 107 MiB | 577 MiB | 478 MiB | 400 MiB | caught up, with 9 checkpoints |
  | 12 | 107 MiB | 577 MiB | 317 MiB | 240 MiB | caught up; the data fits the memtables |

  Shards above about 100 MiB were not measured.
- **Test.** `TestCommitsLeaveTheSpaceOfPebbleFlushes` in `internal/store/local`.
- **Cost.** A `pebble` disk below about 5 × gets more checkpoints, up to a round for each 1/64 of its data in the log, and commits wait for them.
- **No broken promise.** That a disk of 2.1 × fills is inherent: the tables alone take up to 2.3 × the data, beside the checkpoints. The guide no longer gives that size for `pebble`, and a full disk loses nothing and shows as `DISK_FULL`.
