# K1941: beside a pending replacement, two of five members could acknowledge a write

**Found by** a tester (a model), as a gap in the fix of K1871. `d64f3d93` has it too.

**How it showed.** Two of five outbox nodes were down. One was being replaced by a successor that did not run yet. A sixth member was added and removed again, which left three voters. Two nodes then acknowledged a write, and two old disks lost it.

**Cause.** K1871's fix prevented a second demotion, but counted only active members as demoted. The step that reduces the quorum, a removal without a successor, checked nothing but that two voters remain.

**Fix.** That step now has the invariant itself: a voter goes only if the remaining quorum exceeds every minority of the remaining members, including joining ones. So safety no longer depends on how members have lost their votes.
A replaced member whose successor has no vote also counts as demoted, so that the removal above need not wait.

**Not chosen.** Counting every joining member as demoted. An added node that has not started would then suspend all demotions, and two overlapping removals could still go too far.

**Cost.** While two members lack a vote, as after a cancelled replacement, a removal can wait until one of them runs or is removed too.

**Test.** `TestQuorumExceedsTheToleratedLossesBesideAPendingReplacement`.
