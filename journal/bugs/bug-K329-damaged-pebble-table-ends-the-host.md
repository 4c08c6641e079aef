# K329: a damaged block of one `pebble` table ended the whole store host

- **Found by** an independent tester (a model), and reproduced on real processes: after bytes of one `.sst` file were overwritten, a read ended the host, with all its shards, with `on-disk corruption`.
- **Cause.** Pebble's default `EventListener.DataCorruption` calls `Logger.Fatalf`, for reads and compactions alike. From the source: `EIO` is no corruption to Pebble, so a compaction repeated it without end, and in a commit it ended the host as an unknown writer error.
- **Fix.** The engine records the first checksum error, `EIO`, truncated or missing file that a read, scan, export, write or compaction meets, and then fails every call with `mvcc.ErrDamaged`. The next commit or collection step returns
  `storekit.ErrUnavailable`, so the shard logs the file, reports `RESTORING` and loads again. The tables are scratch space, so it needs no peer unless its checkpoint or the log is damaged too. A start deletes them.
  Damage during a load repeats the load, and does not discard the checkpoint. A commit of several shards has a result for each, so the others go on.
- **Result.** In the reproduction, with the other host down, the shard refused reads for about 2 s, and then returned every row.
- **Tests.** `TestPebbleReportsDamagedTables` and `TestPebbleReportsDamageThatACompactionFinds` in `internal/store/mvcc`; `TestDamagedPebbleTableReloadsOnlyItsShard` in `internal/store`.
- **Cost.** Two atomic loads for each read. No format changed.
- **Not changed.** A write to Pebble's manifest that fails for another reason than a full disk still ends the host.
