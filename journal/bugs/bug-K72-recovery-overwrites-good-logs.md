# K72, K73, K94: recovery overwrites good logs

Found by an independent tester (a model).

## How it showed

- K72: the outbox started without its disks, and the documented remedy, putting them back, erased them.
- K73: one disk of an earlier cluster overwrote the two good ones, even while they ran.
- K94: after the coordinators had resumed on empty disks, one old disk won every election and stopped the group.

## Cause

Recovery copied the log with the highest term. Every history began at term 1, so unrelated logs matched by term and index, no member knew which of its entries
were committed, and two empty disks with one survivor counted as a group.

## Fix (`internal/replication/log_identity.go`, `verdict.go`)

- A group that starts without a serving majority begins an epoch: its term jumps to the next million plus an offset that the members derive from their random incarnations.
  Two histories share a term with a probability of about 10⁻⁶ for each term of an epoch.
- A log stores its commit point, and the term ends of trimmed entries (the newest 1,024). The commit point is an entry that was committed in its own term, so every
  log of the group that does not end before it contains it. Two logs that violate this are in conflict.
- A member in conflict with a majority waits, and the others count it as lost. Any other conflict stops recovery. Serving members exchange no Raft message with a conflicting peer.
- If a majority is empty, corrupt or foreign, the outbox waits until `genpin skip-member` accepts the loss. The coordinators go on, [which is safe](bug-K74-coordinators-publish-backwards.md).

## Tests

`TestNoMixOfDisksDestroysACommittedEntry` runs all 64 mixes of right, empty, old and foreign disks in the simulation, and puts the right ones back one at a time. 98 of its 128 cases
failed before the change, by a loss, a panic or a member that served from a minority. Also `TestRunningMemberIgnoresAForeignMajority`, `TestSurvivorResumesAfterTheLossIsAccepted`
and, on processes, `TestMajorityWithEmptyDisksWaitsForAnOperator`. The random simulation passed 600 seeds for each group size.

## Options that were not built

| Option | Why not |
|---|---|
| A random id for each log | The members must agree on it before the first commit, and it does not tell apart two continuations of one old disk |
| Only a stored commit index | An old disk elects its next leader in the term that the right disk has used too, so the logs still match |
| Discard a foreign minority automatically | After a failed mount of all disks, the first right disk that returns is that minority |

## Cost and limits

- The loss of a majority of an outbox set's disks, and a foreign disk, need an operator.
- An idle log syncs once more after its last commit. Terms have seven or more digits. The last member that is upgraded from the first release causes one election.
- The log has a new record kind, so the first release [refuses the directory](bug-K180-rollback-quarantines-raft-logs.md). Its logs open as they are; until their first commit, the trim point or the first entry is their commit point.
- Entries committed in the last 100 ms before a stop may lie above the stored commit point. They can be overwritten only if a majority had old disks or its loss was accepted.
- Old disks on a majority look like a restart. The [head check](bug-K35-appends-on-shortened-history.md) covers that.
