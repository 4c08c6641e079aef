# K1872: with two of five lost, a restart of a third waited for an operator

**Found by** a tester (a model) who read the limits of [K25](bug-K25-restart-while-a-member-is-lost.md).

**Cause.** Only one member is demoted, so four vote. A recovery needed the report of each.

**Fix.** A recovery does without a voter that has been silent for 5 s if every quorum has a serving peer. It then uses [the fence](../raft-fence.md), as after `skip-member`, but accepts no loss.

**Why it is safe.** Recovery asks every voter for two reasons.

1. The silent one may have the only other copy of a committed entry. But that entry's quorum has a serving peer. A serving member has recovered, so it holds whatever it or an earlier incarnation has acknowledged. The two rounds with equal incarnations apply as before.
2. The silent one may count a vote or an acknowledgement that this member has forgotten. It needs one of the serving peers too, and the fence moves them all to a later term first.

The fence needs the bounded campaigns of `d64f3d93`, so the rule applies from format version 4 on. With three voters one serving peer is not in every quorum, so nothing changes there.

**Cost.** One election in such a recovery.

**Tests.** `TestThirdOfFiveRestartsWhileTwoAreLost`, and `TestOmittedLeaderCannotUseAForgottenAcknowledgement` for the fence. The simulation's `checkReporters` required every voter's report. It now accepts a voter that was omitted behind a fence, outside a cold start. Its checks of lost entries, leaders and forgotten votes are unchanged.
