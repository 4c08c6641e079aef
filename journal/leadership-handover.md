# A leader that cannot do its job

## Problem

Raft replaces a leader that loses its majority, and no other. A coordinator leader that was cut from both replicas of a shard stopped
publication for as long as the cut lasted. An outbox leader with a nearly full disk refused every append while its followers had space.

## A member that knows that it is impaired

`Host.SetImpaired` sets a flag that travels in every Raft message. An impaired leader transfers to a member that has kept up for 200 ms and is not
impaired; an impaired member is never a target, and campaigns last. If all are impaired, nothing moves. The outbox sets it for a nearly full disk,
and a coordinator after a second without a read of the outbox's head, which every member attempts.

Stepping down was rejected by reasoning: it costs an election timeout, the same member may win again, and with all members impaired nobody would lead.

## A coordinator that is cut from a shard

The leader cannot tell a cut from a shard that is down.

| Option | Verdict |
|---|---|
| Hand over whenever a shard is silent | Not built. A shard that is really down would cause an election every second, and each one hides the blocker for 500 ms |
| Every coordinator probes every store node | Not built. It costs messages in proportion to the cluster, and tests the other direction |
| Followers forward reports to the leader | Not built. It also covers three coordinators that each miss another shard, but puts a second path into the protocol that adapters speak |
| Ask the followers who has called them | **Chosen** |

A store node that hears no leader calls the other members to find one, and adapters of the first release do so too. Those calls are the evidence. While a shard
has been silent for 500 ms, the leader asks the followers for their callers, and hands over to one that is being called by a node that it does not hear.

`test/faults/testdata/coordinator-handover.yaml` on `smoke`, one run on a shared machine: publication paused for 916 ms when the leader was cut from a shard, and
staleness reached 1.1 s when it was cut from the outbox. The slowest default read took 17 ms.

## A gateway that starts without a majority

It needs routes, and a generation that is known to be published. Every member answers `GetLastPublication` from its own applied state, with the routes that it
copies from the leader once a second.
