# K452: cluster files that are rotations of one order stalled the archive during a rolling upgrade

- **Found by** an independent tester (a model). No release has it.
- **How it showed.** Each node's file started with that node and had the same cyclic order. With two of three nodes upgraded, a restore lost the last 14 s of acknowledged appends (1 s before the upgrade).
- **Cause.** The archive's writer depends only on the cyclic order, but the fix of [K434](bug-K434-sorted-members-break-upgrade.md) sorted at any difference. The new nodes then selected another writer than the old one.
- **Fix** (`internal/outbox/member_order.go`). If a peer's order is a rotation of its own, a node only rotates it to start at the smallest name. That keeps the writer, and gives one preferred leader. It sorts only if the cyclic orders differ.
- **Test.** `TestRotatedClusterFilesKeepTheirCyclicOrder`, and the scripts of K393, K434 and this bug on real processes. `TestMembersAreSortedOnlyIfClusterFilesDiffer` now uses another cyclic order instead of a rotation.
- **Cost.** Such a set keeps calling `GetMemberOrder` once a second. As before, a set other than set 0 whose files differ agrees on its preferred leaders only once all its nodes are upgraded.
