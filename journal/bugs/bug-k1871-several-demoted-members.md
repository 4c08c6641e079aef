# K1871: removals could leave two voters of five members

**Found by** reading, as a limit of [confirmed views](../confirmed-views.md), and then shown on `planVoters`. It was not run on processes.

**Cause.** A leader demoted a silent member whenever the voters were an odd number. Each removal or addition made them odd again. With three of seven silent and two others removed, two voters were left of five members.
A commit then had two copies, although five members promise to survive the loss of two disks.

**Fix.** A leader demotes nobody while an active member is demoted. With at most one of n demoted, a quorum exceeds the tolerated losses for every n. [K1941](bug-k1941-second-demotion-beside-a-replacement.md) completed this.

**Cost.** A group that changes its members beside two silent ones keeps the second as a voter, so a restart may [wait for it](bug-k1872-third-of-five-waits.md).

**Test.** `TestQuorumExceedsTheToleratedLossesAfterRemovalsBesideSilentMembers`, which fails without the fix.
