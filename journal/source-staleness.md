# Staleness that covers a source

[A later design](source-lag.md) keeps these markers, but tracks each stream separately.

## Problem

Staleness measured the distance from the outbox's head to the published generation. A NaN stopped capture, a contract was cancelled
in PostgreSQL, and 20 s later a read with `max_staleness` 1 s returned the active contract with a staleness of 32 ms. The outbox cannot
see what it was never sent, so the producer has to say how far it has come, also when there is nothing to send.

The hard part is the clock. The promises allow only the rate of monotonic clocks, and the statement travels from the producer through a
partition's leader, the sequencer and a coordinator to a gateway, any of which may be paused, replaced or restarted on the way.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| The source's commit timestamp | It compares wall clocks, which may step. |
| The producer sends an age: "complete as of 30 ms ago" | The receiver cannot know how long the message took. A request that waited 20 s in a socket, or a retry, makes a stopped source fresh. |
| The age of the stream's last entry | The same, and it says nothing about a producer that is busy and an hour behind. |
| A ticket with the partition leader's monotonic time, which the producer returns | Sound, but a ticket dies with its leader. Each failover makes every source unknown, and an unreachable partition cannot be asked at all. |
| **A ticket that is a generation** | Chosen. |

## Design

The producer asks for a marker, which is a new generation, then reads the source's position, and returns the marker once the stream
holds that position. Each coordinator already reads the head every 10 to 250 ms. If a read that it sent at time t returned a head below
the marker, the marker did not exist at t, so the source was read after t. Only that coordinator's clock is involved, a delay anywhere
only loosens the bound, and a marker survives every failover because generations do.

The marker is part of the stream's record. A partition's positions carry its oldest marker, and a cut copies it. So the sequencer knows
the sources of a partition that is down, and their lag simply grows. Gateways needed no new mechanism: the coordinator reports the
lower of the two times.

- **Followers keep the timeline too**, so a new leader knows a stopped source's lag at once. After a restart of all coordinators it is
  unknown until the source reports again. That is inherent: no monotonic clock has run throughout. Unknown fails every bound.
- **Thinning.** Halving the timeline when it is full, as the head samples do, makes the gaps exponential in their age: a marker of five
  minutes would be off by minutes. Keeping gaps below 1/64 of their age costs at most 3%.
- **A new source is unknown until it reports.** At first it counted from its declaration, because gateways keep the latest fresh time that they have
  heard. A bound of one hour then returned the empty state during the first hour of an initial copy into an open cluster. Now the publication says
  that a source has never reported, and gateways forget their times. The price: adding a source fails all bounded reads until its first copy is visible.
- **A source stream never expires.** Expiry would turn a week-old failure into a staleness of 20 ms. It has to be deleted.
- **One name.** A cut carries one stream for each partition and the coordinator gets one in all, so a second stopped source shows only
  once the first is repaired. Carrying all would put up to 8,192 names into every cut.

The previous acknowledgement's generation would do as a marker without a call, but an idle source's staleness would then be two report
intervals instead of one. The call costs an empty generation if the head is older than 10 ms, so an idle cluster with a source
makes about 20 generations a second.

## Stream slots

`genpin append` opened a new stream for each run, and 8,192 runs filled a partition for seven days. Deleting the stream at the end does
not cover runs that fail or are killed, which keep theirs so that they can be resumed. So these streams are also temporary: a full
partition evicts the least recently used one. A shorter timeout would only have changed the rate at which the lockout happens.
