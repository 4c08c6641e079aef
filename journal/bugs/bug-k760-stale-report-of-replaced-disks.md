# K602, K760, K601, K664: what outlives a set's disks

## K602 was the schedule's mistake

In seeds 329 and 361, set 1 said for ever that it had old disks. The histories show why. The schedule had copied the set's disks, waited for one
later generation, and started the set on the copies. That generation was a source marker, with no entry of set 1. So the copies lacked nothing that a
cut covered. They rightly passed the check, and acknowledged writes for six seconds. The schedule then erased them and put the earlier disks back,
which by then were the old ones, and were rightly refused.

To check for a loss, both seeds were replayed at `9ba0ad0` with one change: the disks that had run last were kept. Both then passed the whole checker.

The schedule now has a cut cover a new entry of the set before it calls the copies old. `TestCompleteCopyOfASetContinuesAndTheReplacedDisksAreRefused`
keeps the case that it used to reach by accident.

## K760 was a loss

Reading the check for K602 showed a real race. The sequencer's leader keeps the positions that partitions report until it cuts them. If it makes no
cut while a whole set restarts on old disks, as during a span or a stalled proposal, those disks pass the comparison with the head. The next cut then
covers offsets of the replaced disks. An append at one of those offsets was acknowledged, the set halted, and following its advice lost that write.

| Option | Verdict |
|---|---|
| Prefer the report of the later Raft epoch | Two continuations of one disk have no order, and a draft may already hold the stale report |
| Take no request until the epoch marker is cut | No loss, but one partition's marker and another's stale report can both be cut, and then neither set of disks is usable |
| Let reports expire | Depends on a clock |
| **The set has the sequencer discard its reports before the check** | Chosen. One call for each partition and cold start |

The discard waits for the outstanding draft, and refuses later reports on calls that began before it. Reports also end with the leader's term.
It needs format version 4, so the race remains during an upgrade. `TestOldDisksOfASetAreComparedWithItsUncutReports` fails without it, both with the
report in a draft and in memory.

## K601: a refusal at second hand

A node repeated the sequencer's `HISTORY_MISMATCH` until the next message from a leader. Clearing it when the call ends was rejected, because a paused or
cut-off node does not see that end. The node now asks the leader again for each request that it would refuse, and answers `OUTBOX_UNAVAILABLE` unless
the leader repeats the refusal.

## K664: a replica that needed a restart

A shard whose generation the outbox had skipped waited for a restart. It now loads its data again once a new directive's head has reached that
generation by a lineage that does not skip it. That is as safe as the restart, because the subscription checks the lineage again.
