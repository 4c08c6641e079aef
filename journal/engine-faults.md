# Engine faults: a dead PostgreSQL client, and Pebble on a full disk

## The host of a `postgres` replica dies inside a commit

The server keeps the transaction, and its lock on the state row, until TCP gives up. The replacement's `Load` waited for that lock.

Timeouts alone do not cover it. `idle_in_transaction_session_timeout` does not apply inside a statement or a `COPY`, and keepalives are answered by any proxy on the way. So `Load` ends the sessions of its own role that hold a
write lock on the state table, and then takes the lock, which still waits for the outcome of a commit that had begun. Sessions that only read, such as `pg_dump`, are left alone. The two timeouts remain, at 20 s, for what
holds no such lock: readers, and the transaction that first creates the tables.

## Pebble's flush meets a full disk

Pebble repeats a failed flush without pause, and stalls the writer inside `Batch.Commit` once its memtables are full. No error reached the replica, so it never reported `DISK_FULL`. A failed write of the manifest ends the process.

| Option | Verdict |
|---|---|
| Note the error in `BackgroundError`, and fail later writes | Leaves the busy loop and the fatal manifest error, and a writer that is already stalled never sees it. |
| Wait for space inside the file system, and fail later writes | Fixes the first two, not the third. |
| **That, and replace Pebble's stall by a wait that can fail** | Chosen. The writer checks the backlog after each quarter of a memtable. |

`DB.Metrics` takes the manifest's lock, so it blocks while that write waits; the check therefore runs in another goroutine.

The first version skipped collection separately for the queue of superseded versions and for that of tombstones. Had space returned between the two, a tombstone would have been removed before the versions that it hides. The
check now comes once, before both.

Both cases are tested with simulated faults: a session that stays open and silent, and a file system that returns `ENOSPC` for tables or for the manifest.
