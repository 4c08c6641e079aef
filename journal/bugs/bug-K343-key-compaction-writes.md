# K343: the compactions of K325 multiplied a `pebble` host's disk writes

- **Found by** an independent tester (a model). While a node whose edges come and go was walked, a shard of 120 MiB wrote 15 to 39 MiB/s, against 2.5 to 7 MiB/s without walks.
- **Cause.** The compaction of one key flushes the memtable, which spans the key space, and so rewrites most of the base level. Each shard could do that every second, whatever its size.
- **Fix.** The shards of a host share a `CompactionLimiter`. They compact one key at a time, and the pause after it is the bytes written ÷ 4 MiB/s, or one second if that is more.
- **Result.** The reproduction writes 12.7, 0.4, 11.1 and 4.3 MiB/s in its four windows, ordinary flushes and compactions included. Its median walk takes 24 to 51 ms.
- **Test.** `TestKeyCompactionsOfAHostShareAWriteRate` in `internal/store/mvcc`.
- **Cost.** Reads of a deleted range stay slow for longer if another such compaction came first: 30 s after one of 120 MiB, for each shard that waits ahead.
