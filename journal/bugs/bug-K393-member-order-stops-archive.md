# K393: cluster files that list an outbox set in different orders stop the archive

- **Found by** an independent tester (a model).
- **How it showed.** Each machine's file listed its own node first. Two followers each selected the other as the archive's writer, so segments appeared only after a stall,
  and a restore lost 16 to 24 s of acknowledged appends (0.2 s with one order). A second set had 196 elections in 60 s, because each leader preferred another member.
- **Cause.** The layout check and the Raft host ignore the order, but `isSelectedWriter` and `assignPreferredLeaders` used indexes into the file's list.
- **Fix** (`internal/outbox/member_order.go`). A node sorts the names once a peer reports another order. Sorting always caused [K434](bug-K434-sorted-members-break-upgrade.md).
  The other uses of a file's order (coordinators, replicas, subscriptions) only choose whom to call first.
- **Test.** `TestMembersAreSortedOnlyIfClusterFilesDiffer`, and the tester's script on real processes.
- **Cost.** See K434. A set whose files differ agrees only once all its nodes are upgraded.
