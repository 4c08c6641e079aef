# K211: a host deletes the shards that the updated cluster file gives it

**Found by** an independent tester (a model): after a drain, an update of the file and the loss of the coordinators' disks, the new host deleted all its shards.

**Cause.** Without a placement, a host is to hold its configured shards, and it reported those that it had read at its start. Unreleased code.

**Fix.** A host whose shards differ from those reads the file again for each call to a coordinator. If the file is invalid or lacks the host, it keeps what it holds. Always keeping would leave an interrupted move with an extra replica, and ignore the file.

**Test.** `TestHostFollowsTheUpdatedClusterFileAfterTheLossOfThePlacement` in `test/restore`.

**Cost.** Such a host parses the file once for each attempt to reach the leader.
