# Replay after a failed fsync

## Problem

A failed write ends a Raft host, and makes a store replica reopen its log. Both then replay the log on the same machine.
After a failed writeback, Linux reports the error once, keeps the pages in the cache, and marks them clean. `wal.Open` read
those pages, found valid checksums, called fsync (which wrote nothing and succeeded), and sealed the segment at that length.
A Raft member would then acknowledge entries that its disk does not have.

## Proof

On Linux with ext4 on a loop device, whose sparse image was on a tmpfs that was filled to make the writeback fail. Records have 1 MiB.

| Step | Before | After |
|---|---|---|
| Append and sync record 1; fill the tmpfs; append record 2 | The second sync fails | The same |
| Free the tmpfs; open; append and sync a third record | Replays 2, sync succeeds | The same |
| Unmount, mount, open | Replays 1, then "corrupt at offset 1048612": the synced record 3 is unreachable | Replays 3 |

`TestRecordsReplayedAfterFailedSyncAreDurable` models this, and fails in the same way without the fix.

## Options

| Option | Verdict |
|---|---|
| `POSIX_FADV_DONTNEED` before the replay | It is advice, and its success cannot be seen. Not tried |
| Replay with `O_DIRECT` | Not on every file system, and bypasses the `vfs.FS` that the tests use. Not tried |
| Write the tail again in place | Depends on how the file system treats blocks whose first write failed. Not tried |
| Move the unproven records to the next segment | Changes their positions, which checkpoints hold |
| Copy the last segment to a new file, fsync, rename, and replay the copy | **Chosen.** New pages and new blocks, same positions |

The copy is made only if the last record has no sync marker after it. The marker is written after a successful fsync, so it is proof even
when it comes from the cache. A clean stop, and most kills, cost one more scan of the last segment; the others cost a copy of at most one segment.
The copy is replayed, not the original, because a page may be evicted between two reads.

## The other files

| File | Why it is safe |
|---|---|
| Sealed segments | A segment is sealed only after a successful fsync in a process that saw no failure |
| Raft checkpoint, segment header, identity, store checkpoint, `file://` backup | Written under a temporary name, and renamed only if every fsync succeeded; a retry creates a new file |
| Raft term and vote | Records of the log |
| Pebble | Scratch space that is deleted at every start |
