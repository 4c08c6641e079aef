# Restarting while a member is gone

[Demotion](raft-membership.md) has replaced pairing. Its code is in release 1f8b8a7.

## Problem

[Recovery](raft-recovery.md) asks all other members, because any of them may hold the only other copy of what this member acknowledged. So after one machine
was lost for good, the next reboot stopped appends and default reads until an operator acted.

Call the silent member C, the restarted one B, and the remaining one A. B cannot tell whether its disk is old, and nobody can tell whether C is lost or only
cut off. B may recover from A alone only if A *knows* that B and C have decided nothing without it. That knowledge must exist before B restarts.

## Options

| Option | Verdict |
|---|---|
| A timeout in recovery, after which a majority suffices | Unsafe: "a round needs only a majority" failed 493 of 2,000 simulated runs |
| Trust a disk that was shut down cleanly | Unsafe: a copy of that disk is clean too, and a reboot need not be clean |
| Commit C's demotion as a Raft configuration change | Not built. Configurations would enter entries, snapshots and the copy, which the first release cannot read, and B's old disk would have an old configuration, so recovery would still need its own rule |
| B promises A to ignore C, outside the log | **Chosen** |

## Protocol

`internal/replication/pairing.go`. Serving members poll each other four times a second.

1. B has not heard C for 5 s, and A answers a poll. B durably becomes A's **dependent**: it exchanges no Raft message with C.
2. A learns this from a poll, with B's term and last entry. Once its own have reached those, it durably becomes B's **guarantor**. Every quorum with B now has A in it.
3. If B restarts, A's report says so and is sufficient. B takes the promise from that report, so **a disk from before the promise** changes nothing.
4. When B hears C again, it asks A for a release, and stops ignoring C once A has durably dropped the guarantee.

A does the same towards B. If both restart, neither report can be trusted by itself. But at most one disk is old, so if both disks guarantee each other, one of them is right, and that suffices.

**A dead member's old vote.** B may have voted for C in a term that A has not seen. Step 2 waits for that term, and recovery ends with a vote for itself in A's term, so B never votes twice.
C's own old votes and acknowledgements reach neither member while they ignore it; afterwards they are delayed messages, which Raft allows.

A member of the first release answers no poll, so nobody depends on it. It is also sent an identity request, so that it does not seem silent to a fellow follower.

## Simulation

The simulation now draws the silence timeout from 2, 5, 20 and 200 ticks, so members pair and separate many times in a run, and loses a disk right after a promise.
It also checks at every step that a guarantor has every committed entry, and that its serving dependent ignores the third member.

| Variant | Failed runs of 1,000 | Direct test |
|---|---|---|
| The protocol | 0, and 0 of 12,000 | |
| A guarantees before it has caught up | 37 | |
| B does not take the promise from A's report | 57 | `TestDiskFromBeforeThePairingLosesNothing` |
| A trusts the guarantees on its disk after a restart | 24 | |
| B takes any response as its release | 70 | |
| A guarantees on a response to a poll from before a release | 374 | |
| A does not wait for B's term | 0 | `TestGuaranteeWaitsForTheTermOfTheDependentsVote` |
| The report of a guarantor that is itself recovering suffices | 0 | `TestDiskFromAnEndedPairingIsNotTrusted` |
| B's restart does not cancel a guarantee that A is catching up for | 0 | `TestRestartOfTheDependentCancelsAPendingGuarantee` |

The last three need longer chains of faults than the random runs produce. `test/lostmember` runs the whole case on real processes.

## Price

- If A fails after the pairing, and C then returns from a pause or a partition, B and C wait for A. Before, they went on. If C had restarted, it waited for A before too.
  A shorter timeout would widen this case and narrow the next; 5 s is longer than the pauses that cause an ordinary failover.
- If B restarts before the pairing, waiting is the only safe choice.
- Groups of five do not pair.

`genpin skip-member` ends each of these waits, and `genpin status` prints it.
