# One leadership policy, and timeouts from the round trip

## Problem

[Handovers](leadership-handover.md) had grown one rule at a time, in six files. Each rule had its own way to find out whether a peer was better off:

| Who | Evidence | Confirmation |
|---|---|---|
| A node of outbox set 0 | It asked its peers to repeat its failed or slow probes, with half the timeout | 2 checks for a cut, 6 for a slow link |
| The coordinator leader | It polled the followers for "can you serve a gateway" | 3 checks, and two thresholds of silence |
| Any Raft leader | One `impaired` bit in each message | None |

The thresholds assumed one data centre.

## Options

| Option | Verdict |
|---|---|
| One score for each member | Not built. A score cannot say *which* link is bad, so a group that is down for all hides a second link that is cut for one |
| A round trip for each link in every message | Not built. It allocates on the hot path, and the comparison needs only three classes |
| **Three bit sets: cut, slow and delayed links** | Chosen. They cost no bytes while all is well |

A member now measures only itself, and `leadership.SelectLeader` compares. A fault that all share moves nothing, so no member needs to ask whether a group is down.

## A wrong guess

I first used one duration, 750 ms, for which a cut had to last. The new simulated test `TestFailureOfAnotherRoleCausesNoElection` failed at once, and passed on the old code.
The leader's first probe had preceded the coordinators' start, and a follower's had succeeded just before they lost power. That follower's good report then stood for a probe interval plus a timeout, 1 s.
The duration is therefore no tuning value: it is the age that a report can have, and each role states it (1.1 s for the outbox, 0.7 s for the coordinators). The test then passed 12 of 12 seeds.

## What differs from before

- Defects are ranked. An impaired leader now yields to a member with a cut link; before, both counted as impaired and nothing moved.
- A coordinator leader that no gateway reaches also yields while the outbox is down for all, unless all are impaired by that.
- During an upgrade a member of 1f8b8a7 reports no links, so it looks fit. That can cause one needless transfer.
- Two members never take turns (a property test). Three could, if each has one slow link, one delayed and one prompt, in rotation. I accepted that; it was [fixed later](bugs/bug-k1395-gateway-cut-from-the-leader.md).

A silent shard stays a rule of the coordinators, because only their leader learns which shards it hears. It now only sets the preferred member, and the policy checks that one's fitness.

## Size

The review estimated 400 lines saved. **It saved none.** The roles lost about 80 lines, and `leadership` with its transport added about 270, much of it comments. The rest of the six files is no policy:
`member_order.go` makes differing cluster files agree, and `catch_up.go` and `health.go` measure. The gain is that the rules are in one pure function with a table of cases, where a preferred site can be added.

## Timeouts

`timing.Profile` has the expected round trip. Each timeout is its old value plus the round trips that its operation needs, so one site behaves as before.
Scaling all timeouts by one factor would be simpler, but would make a failover several times slower for 60 ms of distance.
Only `node.Options` sets the profile, for the simulation. The cluster file has no key, because the round trip is to be measured once nodes have sites.
