# Raft: fast failover without spurious elections

## Problem

Clients must resume within 1 s of a leader's death, so the election timeout is about 350 ms. One fsync, one disk read or one
40 MiB entry can take longer than that, and none of them may depose a healthy leader.

## Design

- **No I/O under the group's lock.** Raft runs with asynchronous storage writes. For entries that are no longer in memory it
  gets placeholders, which the sender or reader replaces from disk. Entries are applied once a majority has them, even if the
  local fsync is still running. A leader whose write stalls for 1 s yields to a member that is ahead.
- **No event loop.** The goroutine that has an input steps Raft under a mutex.
- **One stream per peer, with a queue per group.** Large messages travel in fragments, and heartbeats and votes overtake them.
- **Our own election timer.** etcd/raft draws from [T, 2T) with a generator that cannot be seeded: 300 to 600 ms here, and no
  reproducible simulation. Ours is 325 ms plus 50 ms per rank, plus 0 or 25 ms. It doubles from the third failed election on, so a
  leader is elected even when every fsync takes 600 ms (tested).
- **A closed stream starts the election at once.** The pre-vote keeps this from deposing a leader that a majority still hears.

## Measurements

Three hosts of six groups in one process, on a shared 32-core machine (`go test -bench . ./internal/replication`).

| Measure | Result |
|---|---|
| Leader exits, until the next commit (30 runs) | 27 ms median, 28 ms worst |
| Leader exits or falls silent, until a new leader (50 simulated runs) | at most 500 ms |
| Idle CPU | 1.5 to 1.6% of a core per host |

## What failed

The first version lost its leader in 2 of 3 bulk loads with 40 MiB entries. I expected slow fsyncs, but Raft's log showed
neither a transfer nor a leader stepping down: the followers had missed the heartbeats. The leader copied each entry in one
`memmove` inside Raft (under the lock that ticks need), again for each peer in the sender (which also sends the heartbeats), and
again into the log's buffer. Such a copy cannot be preempted; garbage collections took up to 564 ms.

`2e494f1` makes one copy, in 256 KiB steps and outside the lock, and sends and writes from it. It also moves disk reads out of the
sender. I did not measure these changes separately. After them, 0 of 12 bulk loads had a leader change, six of them on two cores.

The price: Raft sees a fresh proposal as empty, so its byte limit on unacknowledged appends covers only retransmissions. For fresh
entries the bounds are 512 messages, the 128 MiB queue per peer and group, and `MaxPendingBytes`.

## Not done

A commit costs about 300 to 400 µs of CPU per member at 1,000 entries a second, and about 200 µs at 6,000. A third is the write
and fdatasync system calls, and most of the rest is gRPC and wake-ups. Callers should put many events in one entry.

## A quicker failover for the coordinators

Default reads wait for a coordinator election, and may wait 300 ms. A timeout of 325 to 375 ms cannot meet that after a pause or a cut.

| Option | Verdict |
|---|---|
| A tick of 10 ms instead of 25 | Not built. It wakes each member 2.5 times as often, and a leader would step down unless it heard a majority every 120 ms, which fails between distant sites |
| A heartbeat at every tick, and followers count each tick twice | **Chosen** (`FailsOverQuickly`). The same wake-ups, an election after 175 to 200 ms, and the leader keeps its 300 ms |

`coordinator-failover` on `smoke`, one run on a shared machine: the slowest default read took 184, 178 and 157 ms for kill, pause and cut-off, and publication paused for 199 to 271 ms.
