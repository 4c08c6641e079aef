# Recovery of Raft members

## Problem

Raft assumes that a disk keeps what was synced. A member that returns with an old or empty disk cannot tell, votes again, and can
elect a leader that lacks acknowledged entries. `TestUnsafeSkipMembersEndsTheWait` shows the loss on real hosts, and
`TestOldDiskLosesNoAcknowledgedEntry` runs the same steps with recovery: stop C, write through A and B, cut the power of both, restore
B's old disk, start B and C, then A.

## Protocol

At every start a member gets the term, last entry and incarnation of all other members, in rounds, until two rounds in a row saw the
same incarnations. It copies the most complete log, votes for itself in the highest term, and only then starts Raft
(`internal/replication/recovery.go`). I changed the starting design in four ways.

**The copy is not atomic.** An atomic replacement needs a second copy of many gigabytes. Instead the requester sends the last index of
each of its terms, from which the source finds the common prefix in one step, and the rest is stored chunk by chunk, as a follower does
for a leader. An interrupted copy leaves a prefix of the source's log that contains everything both logs shared. If this member was
in the majority that committed an entry, the source, being at least as complete, has that entry too, so it is in the shared prefix.

**Incarnations are fenced, not connections.** Every message carries its sender's incarnation, so one group can recover while the
others keep the stream. My first idea, to accept the incarnation of the latest recovery request, is wrong: a delayed request of a
dead incarnation would make it current again. Remembering retired incarnations is also wrong: a delayed request of one never seen
before would retire the live one for ever. So a request only revokes the accepted incarnation, and the answer to a fresh nonce
establishes the next.

**Corruption is an empty disk that says so.** A member that finds a bad checksum, at start, on a later read or by its [scrub](audit.md#the-scrub), renames the group's
directory to `<group>.corrupt`, recovers as a new incarnation, and then removes that directory. If a majority is in that state, none
proceeds, and the status tells the operator how to accept the loss. A group of one exits. Repairing only the bad segment would copy
less, but it needs a second protocol for a rare event. Nothing scans the log in the background, so damage to old entries is found
only when they are read.

**The commit index is not stored.** A member restarts from its newest snapshot and learns the rest from the leader.

## Simulation

`simulation_test.go` runs the real member, the real log on an in-memory file system, and the real message codec, from a seed. It
injects kills, power losses in the middle of a write, pauses, one-way partitions, and lost, duplicated and delayed messages. Up to a
minority at a time has an old, empty or discarded corrupt disk, often right after a vote or acknowledgement. Writes are asynchronous,
and logs are trimmed. It checks equal states at every index, one leader per term, read barriers, the quorum confirmation of
`GetTermState`, and progress after the faults end. A Raft panic, or a leader that counts on entries which a member lacks, also fails a run.

`go test -run Simulation ./internal/replication -seeds 25000`

| Variant | Failed runs, 3 members | Failed runs, 5 members |
|---|---|---|
| The protocol | 0 of 25,000 | 0 of 25,000 |
| No recovery (the control in the tests) | 995 of 1,000 | 997 of 1,000 |
| A round needs only a majority | 493 of 2,000 | 158 of 2,000 |
| The term is not raised | 3 of 2,000 | 0 of 2,000 |
| No fence and no vote for itself | 1 of 2,000 | 0 of 2,000 |
| No fence | 0 of 2,000 | 0 of 2,000 |
| No vote for itself | 0 of 2,000 | 0 of 2,000 |
| One round | 0 of 2,000 | 0 of 2,000 |
| The report is sent before the fsync | 0 of 2,000 | 0 of 2,000 |

The last four rows are a limit of this simulation, not evidence that those steps are unnecessary: the starting design's model needed
the fence and the second round. The fence and the vote partly cover each other. The fence, the vote and the second round have direct
tests in `recovery_test.go`.

## Price

A member that restarts while another is down waits for it, unless it has [paired](raft-pairing.md), and its status names that member. An empty replacement ends the wait. So
does `UnsafeSkipMembers`, which loses the entries that only a skipped member has, and [fences](raft-fence.md) that member. A group of one cannot detect an old disk; the other
roles must refuse a history that is behind what they have seen.

## A member that has never served

`TestIsolatedLeaderNeitherCommitsNorConfirms` once timed out under the race detector: two members had committed its first entries while the third was still in
its first recovery, and the test then isolated the leader. The third waited for the leader's report, and the second had no majority.

That wait is necessary. The third member cannot tell its first start from a start with an empty replacement disk, and the second cannot tell it either: an
earlier incarnation may have recovered and committed with the leader while the second was cut off. A first-start flag in the cluster file would be set on the
replacement too. So the product is unchanged, and `TestMemberInItsFirstRecoveryWaitsForAnIsolatedLeader` reproduces the case deterministically.

The test lacked its precondition, that every member has recovered, and the fixture of all tests of the package now waits for it. The other fixtures, `genpin up` and
`genpin-bench` wait for the health check, which needs every group of the node to serve. `test/lostmember` had a similar gap: it killed a guarantor
without waiting for the end of the pairing, which nothing showed. Members now log it.
