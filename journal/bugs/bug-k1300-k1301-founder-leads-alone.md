# K1300, K1301: a founder with an old or empty disk led a second group

**Found by** a tester (a model), on real processes.

**How it showed.** A group had grown from one member to three, and the first returned with an old or empty disk while the other role was silent for 2 s. In set 0, 8 of 12 acknowledged writes were lost.
In another set the old disk acknowledged 237 appends alone. Among the coordinators, 18 of 405 reads went backwards.

**Cause.** The node waited 500 ms for the views, and then elected itself by its own. When the view arrived it recovered again, but `computeVerdict` called the two others foreign, by a quorum of its own single voter.

**Fix.** A cold start waits for a view from outside the group, and the verdict needs a majority of all reports. [The design](../confirmed-views.md) has the options and the cost.

**Tests.** `TestCounterexampleOfAFounderThatReturnsAlone`, `TestRandomDisksFromBeforeAChange`, `TestColdStartWritesNothingBeforeTheViewIsConfirmed` and `TestFoundersCannotOutvoteTheMembersThatHaveJoined`.
`planted/membership/cold-start-by-own-view.patch` undoes the fix.

The random simulation of package `replication` had missed the bug because it gave a node the newest view whenever no voter of its disk was intact. It now starts every node with the view of its disk.
The two scenarios of an isolated founder now put an outdated record back first, so that they still test the checks behind it.
