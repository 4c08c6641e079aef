# K1760: the pause of one node looked like the loss of its site

**Found by** `TestReportsLeaveASiteThroughItsCoordinator` under the race detector, after an unrelated change had shifted the simulation's random numbers. When one coordinator was paused, all leaders of another site handed over
for "an unreachable site", and took the leadership back 3 s later.

**Cause.** A member probes two nodes of each site, so that one failure does not look like a cut link. But each prober chose its next target at random after a failed probe, so both could settle on one node.

**Fix.** A prober chooses among the targets that the other does not have. Giving each a fixed half was simpler, but with three targets one prober would stay on a dead node.

**Cost.** One permutation after each failed probe.

**Test.** `TestProbersOfASiteNeverShareOneOfSeveralTargets`.
