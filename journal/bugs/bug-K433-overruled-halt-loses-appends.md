# K433: the fix of K388 let old disks acknowledge appends

- **Found by** an independent tester (a model). No release has it.
- **How it showed.** All disks were rolled back, and only one outbox node had its mount of the backup location. It halted and handed over its leaderships.
  The others acknowledged 40 of 40 appends, which were lost when the right disks returned. 96146e8 refused all 40.
- **Cause.** Every peer that had not halted counted against the halt, although a peer with an empty location has compared nothing.
- **Fix.** The change is reverted, so [K388](bug-K388-overruled-outbox-node-leads.md) is open again.
- **Test.** `TestHaltedPartitionLeaderKeepsLeadingIfItsPeersLackTheArchive`, and the tester's script on real processes.
- **Cost.** The refusals of K388.
