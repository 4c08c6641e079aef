# K1600: a delayed change of members could undo a later one

**Found by** a developer (a model), who read the other mutating calls after K1428. It was not reproduced with the command line.

**Cause.** `Dialer.ChangeMembers` sends its request to every member, and repeats it. A removed name can be added again, so a late copy of a removal would remove it again, and the reverse.

**Fix.** The request has the version of the view that the caller knows. At a later version, one that would change the view gets `STALE_REQUEST` with that version, and a caller that still waits repeats it.

**Cost.** One more round trip if the caller's view is outdated.

**Test.** `TestDelayedChangeOfMembersChangesNothing`.
