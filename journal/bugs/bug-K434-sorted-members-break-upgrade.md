# K434: the fix of K393 stalled the archive during a rolling upgrade

- **Found by** an independent tester (a model). No release has it.
- **How it showed.** All nodes had one file, which did not list the sets in the order of their names. With one node of each set upgraded, set 1 changed leaders about 400 times
  in 80 s, its archive had gaps of over 30 s, and a restore lost 12 s of acknowledged appends.
- **Cause.** Old nodes indexed the file's order and new ones the sorted names ([K393](bug-K393-member-order-stops-archive.md)).
- **Fix** (`internal/outbox/member_order.go`). A node keeps its file's order until a peer reports another one, and then sorts until it restarts. Earlier releases report none.
  A node reports the order that it uses, so one that restarts follows the others even while the node with the other file is down.
- **Test.** `TestMembersAreSortedOnlyIfClusterFilesDiffer`, and the scripts of both bugs on real processes.
- **Cost.** A new peer call, `GetMemberOrder`, once a second while a node uses an order that is not sorted. With differing files, a node disagrees from its start until the first answer.
  A set that has sorted stays sorted across rolling restarts even if its files become equal, so a node that is then downgraded disagrees unless the file is sorted.
