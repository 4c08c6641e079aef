# K1501, K1502, K1504, K1505: nodes did not find a group whose members were replaced

**Found by** a tester (a model), on real processes.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| K1501 | Successors whose file listed only each other founded a group, and then exited at every start | Before the first change there is no committed view, so nothing told them that the group exists | The record also has the founders. A node whose file has others confirms nothing, and set 0 confirms no caller whose file differs |
| K1502 | The last founder, with an old or empty disk, waited for ever for removed members | A Raft member asked only the Raft members of its file | It reads the record. Outside set 0 it also asks any node of its file that has seen the cluster run |
| K1504 | Hosts with old disks called only removed members, although their file was current | Their stored views hid the file's members, and the fallback asked only hosts | The fallback asks every node of the file |
| K1505 | A host that was down during the replacements passed its health check, and never rejoined | The fallback ran only while the node did not serve | It also runs while no member of some group answers |

The record is that of [the design](../confirmed-views.md).

**Cost.** Every cluster now has one small object for each group in the backup location, which each node of set 0 checks every 30 s.
Coordinators can no longer be renamed by erasing them all and editing every file, which the manual never allowed. Start them with their names, and use `genpin member replace`.

**Tests.** `TestSuccessorsFoundNoGroupOfTheirOwn`, `TestLastFounderRecoversAfterAllOthersWereReplaced` and `TestHostsWithOldViewsFindTheMembersThroughTheirClusterFile`.
