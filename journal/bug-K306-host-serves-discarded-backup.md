# K306: a host with two shards serves a discarded backup above the head (open)

- **Found by** an independent tester (a model), who tested the fix of [K300](bug-K300-backup-above-the-head.md).
- **How it shows.** After a rollback, the only backup of shard 0 was a discarded one of generation 25, and shard 1 restored generation 21.
  At generation 21, 15 of 30 reads lacked an acknowledged node and 9 of 30 had a discarded one, in 2 of 2 runs. That breaks P1, P2 and READ-5. The outbox halts, and the printed remedy changes nothing.
- **Cause.** Shards of a host that are at most 8 generations apart subscribe from the lowest. The outbox refuses nothing, so `RecordOutboxHead` is never called. With a backup of generation 35, the shard refuses reads.
- **No fix was tried**, for lack of time.
- **To try.** Give each shard its own subscription until the outbox has confirmed its generation and term, and share one only afterwards. Or send the head at the start of each subscription, and call `RecordOutboxHead` for every shard in it.
- **Test.** `test/knownissues/K306_host_serves_discarded_backup.py` is the expected failure. Its control moves the backup to generation 35.
