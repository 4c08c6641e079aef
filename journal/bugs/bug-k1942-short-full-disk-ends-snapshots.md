# K1942: a short full disk on a shard's only replica ends every named snapshot (open)

**Found by** a tester (a model). It remains of K1417.

**How it shows.** With one replica, half a second of a full disk fails every snapshot for good. Their reads get a clear error, and no data is lost.

**Cause.** A snapshot's history may be what fills the disk, and publication waits for that replica. So the limit of history is 0 as soon as no replica of a shard has room.

**Not built.** A grace period would delay publication by as much whenever the history is the cause. It must also survive a replica that alternates between `SERVING` and `DISK_FULL`, or a snapshot could hold the disk full until it expires, as in K1500. A second replica avoids the case.

**Test.** `test/knownissues/K1942_short_full_disk_ends_snapshots.py` is an expected failure.
