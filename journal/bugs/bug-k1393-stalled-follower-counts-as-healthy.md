# K1393: a follower whose fsync hung counted as healthy

**Found by** a tester (a model), on real processes.

**How it showed.** Status said that the set survives a failure. A restart of the other follower then stopped all appends, and so did a pause of 8 s, after which that follower committed its own demotion.

**Cause.** A follower answers heartbeats without a write, and the leader took that for the ability to acknowledge. `planVoters` also demoted a voter without asking whether the others could commit.

**Fix.** Every message says for how long a write of the sender's node has been running, once that exceeds a second. The leader then counts the member as unheard in status, and demotes it after 5 s like a silent one.
The figure covers all groups of the node, because an idle group has no write that could show the stall. A voter is demoted or removed only if a quorum of the others has caught up.

Letting a stalled member ignore heartbeats would have needed no new field, but reads must continue while the followers' disks stall. A member of `d64f3d93` sends no figure, and counts as before.

**Cost.** One comparison for each message, and no bytes unless a disk stalls.

**Tests.** `TestFollowerWithAStalledDiskIsDemoted` and `TestPausedFollowerIsNotDemotedInFavorOfAStalledOne`.

Only a running write shows a stall, so a set without writes still hid it: see [K1704](bug-k1704-idle-set-hides-a-stalled-disk.md).
