# K1941: beside a pending replacement, two of five members could acknowledge a write

**Found by** a tester (a model), as a gap in the fix of K1871. `d64f3d93` has it too.

**How it showed.** Two of five outbox nodes were down. One was being replaced by a successor that did not run yet. A sixth member was added and removed again, which left three voters. Two nodes then acknowledged a write, and two old disks lost it.

**Cause.** K1871's fix prevented a second demotion, but counted only active members as demoted. The step that reduces the quorum, a removal without a successor, checked nothing but that two voters remain.

**Fix.** That step now has the invariant itself: a voter goes only if the remaining quorum exceeds every minority of the remaining members, including joining ones. So safety no longer depends on how members have lost their votes.
A replaced member whose successor has no vote also counts as demoted, so that the removal above need not wait.

**Not chosen.** Counting every joining member as demoted. An added node that has not started would then suspend all demotions, and two overlapping removals could still go too far.

**Cost.** While two members lack a vote, as after a cancelled replacement, a removal can wait until one of them runs or is removed too.

**Test.** `TestQuorumExceedsTheToleratedLossesBesideAPendingReplacement`.

## K2000 and K2001: the view cannot tell who has lost a vote

Another tester (a model) broke that fix both ways. A cancelled replacement leaves a demoted member as `joining`, which did not count. A second one was demoted, and two additions then left three voters of five (K2000).
A successor that never ran, and was itself replaced, counted as demoted, so no lost member was (K2001, never released). The claim above that safety no longer depends on demotions was wrong: an addition raises the members faster than the quorum.

**Fix.** The three versions of the rule all read the view's states. It now reads the log's `pastVoters`: a member counts from its first vote, until it is removed or its successor has voted. Nobody is demoted while such a member lacks a vote.
A random test then found a third way: a silent member that is being replaced also loses its vote. So a promotion now checks the invariant too, as a removal does, and the rule for demotions only keeps them from waiting.
A member that is removed, loses its vote and is added again counts like any addition, once it votes.

**Tests.** `TestQuorumExceedsEveryMinorityUnderRandomChanges` checks the invariant after each step of 3,000 sequences of changes and failures; 300,000 passed once. `TestMemberWhoseReplacementIsCancelledStaysDemoted` and `TestSuccessorThatNeverVotedPreventsNoDemotion` have the two cases.
The cancelled case of K1941's test now expects that member 4 keeps its vote. Its waiting removal has moved to `TestRemovalWaitsWhileTwoMembersLackAVote`.
