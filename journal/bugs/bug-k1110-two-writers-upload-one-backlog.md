# K1110: two nodes uploaded the same backlog of the archive

**Found** by reading, for a load that outruns the archive. On real machines its outbox disks had reached their reserve, and the leaders had moved three times in two seconds.

**How it would show.** The archive's writer is the member after the leader. After each move, the old and the new writer both upload the backlog, which is gigabytes. That halves the archive's rate when it is the limit, and stores the segments twice.

**Cause.** A node asked whether it is the writer once, and then wrote until it reached the head of that moment.

**Fix.** It asks again after each archive interval. An initial load also slows down before the reserve, so the leaders stay; see [bulk transfers](../bulk-transfers.md).

**Test.** `TestReplacedWriterLeavesItsBacklogToItsSuccessor`.
