# K1704: a set without writes hid a stalled disk

**Found by** a tester (a model), on real processes.

**How it showed.** 20 s after a follower's fsync began to hang, status said that the idle set survives a failure. The restart of the other follower then stopped all appends.

**Cause.** Only a running write shows a stall.

**Fix.** A member of a group of several writes and syncs a small file after every 80 ticks (2 s) in which none of its logs was written. A hanging probe counts like a hanging write of a log.
A record in a log would have needed no new code, but an idle log is never trimmed.

**Cost.** One file write with two syncs every 2 s on an idle outbox node or coordinator, and none on a busy one.

**Test.** `TestStalledFollowerOfAnIdleSetIsDemoted`.
