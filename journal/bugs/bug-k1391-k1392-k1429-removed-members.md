# K1391, K1392, K1429: waits for a removed member, and a member that left too early

**Found by** a tester (a model), on real processes.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| K1391 | Members that restarted just after a removal, or from an older disk, waited for the removed one. After a shrink to one, no command ended that | Recovery needed every voter of the most complete log, and asked only the members of the view | A member that has left the view is never needed. The members of the view replace outdated voters |
| K1392 | Empty coordinators with an updated cluster file exited at every start, if they had started before the outbox | They began a log with the file's members as founders | A log begins only with a confirmed view |
| K1429 | Cancelling the replacement of a member that was down left two members | The old member left the view as soon as it was demoted | It stays until its successor votes |

[The design](../confirmed-views.md) has the options. Nothing is added to a read or an append.

**Tests.** `TestSoleMemberResumesFromADiskThatNamesRemovedVoters`, `TestSoleMemberRestartsAsSoonAsItsGroupHasShrunk`, `TestCoordinatorsResumeFromALogThatNamesRemovedVoters`,
`TestEmptyCoordinatorWithAnEditedFileWaitsForTheOutbox`, `TestEmptyCoordinatorsResumeWhenTheirViewWasOutdated` and `TestReplacementOfALostMemberCanBeCancelled`.

`TestCoordinatorsWithDisksFromBeforeAReplacementCanSkipTheRemovedOne` expected the wait. Its successor has the same faults, and requires service without `skip-member`.

With K1429 fixed, one seed of the random simulation erased a sole voter, because it counted leaving members that had never voted as copies. It no longer counts those.
