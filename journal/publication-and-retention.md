# Publication and retention in the coordinator

## Problem

The coordinator must publish the minimum durable generation without waiting for a dead replica, and
keep a generation for every lease without recording any lease. Both must survive a failover.

## What is replicated

| Option | Raft state | Verdict |
|---|---|---|
| Replica reports in the log | 32 replicas × 200 reports/s | 6,400 entries/s to publish 200 generations; and a report must be forgotten at a restart anyway |
| In-sync sets in the log | one entry per change | Needed only if the set decided who may answer. It does not: every replica checks `floor <= G <= durable` itself |
| **History id, published generation, floor** | 24 bytes, one entry per publication | Chosen. A new leader rebuilds the rest from the first reports |

These are counts, not measurements; only the last option was built. Because replicas are not in the
replicated state, they need not be in the coordinator's cluster file either: adding or moving one is
starting a process.

One proposal is outstanding at a time. Reports that arrive meanwhile fold into the next one, so a slow
disk lowers the publication rate instead of building a queue.

## Leaving the in-sync set

A threshold in generations is wrong at both ends: an idle cluster cuts nothing, and a busy one cuts 200 a
second. Each trailing replica instead gets a target, the generation that its sibling had at some moment, and
leaves if it has not reached it 100 ms later. The first idea for rejoining, "durable >= published", never
fires for a healthy replica that is steadily 5 ms behind its sibling, because publication then follows the
sibling. It rejoins when it reaches a target within 50 ms; the gap to 100 ms is the hysteresis.

## A hole in the starting design

Followers count retention from when *they* applied the successor. Suppose the leader's own disk stalls: the
followers commit and apply G+1, while the leader, still sending heartbeats, goes on confirming G, and gateways
go on granting 60 s leases on it. After 75 s a follower becomes leader and raises the floor past G at once.
Found by reading, before it could be observed.

Fix: a leader whose proposal has been outstanding for half the margin confirms nothing. A follower cannot
apply an entry before it was proposed, so the last grant on G is at most `margin/2 + grant_window` after any
member's record of its supersession.

## Staleness after a failover

A new leader with no samples of the head knows no bound while a store is behind: every new sample is ahead of
the published generation. So followers also read the head, every 250 ms instead of every 10 ms.
