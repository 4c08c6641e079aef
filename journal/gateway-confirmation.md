# Gateway: confirming before or beside the fan-out

## Problem

A default read needs a confirmation that began after it arrived. Between machines each sequential round trip costs about 3 ms, and the target allows five.

| Sequential round trips of a read with a filter from the walk | Client | Confirmation | Walk | Search | Bodies | Total |
|---|---|---|---|---|---|---|
| Ask the leader, which asks a quorum | 1 | 2 | 3 | 1 | 0 or 1 | 7 or 8 |
| Ask a quorum directly, before the fan-out | 1 | 1 | 3 | 1 | 0 or 1 | 6 or 7 |
| The same beside the fan-out, bodies with the candidates | 1 | 0 | 3 | 1 | 0 | 5 |

The last two are built, and the fault tests run both.

## Beside

The read starts at the generation that the leader has *proposed*. Starting at the published one would fail whenever a publication lands during the confirmation, which is most of
the time when they are a few milliseconds apart. The confirmed generation can exceed the proposed one only if a whole commit fits in one round trip. If it does, the read restarts as
soon as the confirmation arrives, which is no later than it would have started in the other mode.

The price is that the answer waits for the commit of its generation, and so for a coordinator's fsync. A read that has executed waits two more round trips, then restarts at the
published generation, and nothing speculates until the next publication. A failure at an unconfirmed or unpublished generation is never reported: the read restarts.

## Choice

Beside if the shortest confirmation of the last two seconds took 1 ms or more (`Tuning.RemoteLatency`), otherwise before. On one machine a confirmation is cheaper than the tail of an
fsync, and wastes no search. The minimum is used because CPU contention raises the mean, and speculation adds work exactly then. Before the fan-out, a confirmation's arrival starts the
next round early, so it costs its own latency and not a whole interval.

Between two 8-core machines (the gateway and the load on one, all else on the other; `smoke` data, 2,000 default reads/s, 10 s, alternating):

| Confirmation | p50 ms | p99 ms | CPU µs a read |
|---|---|---|---|
| Before | 10.0, 8.2, 7.8 | 21.8, 17.2, 15.9 | 1,067, 1,088, 1,094 |
| Beside | 7.4, 7.4, 6.1 | 24.3, 16.9, 12.4 | 1,162, 1,182, 1,087 |

Beside saves 0.8 to 2.6 ms at the median, about one round trip, for up to 9% more CPU; the tails do not differ beyond the noise. The 1 ms itself is reasoned, not measured.

On one saturated machine it gained nothing, and at first a gateway whose coordinators are on loopback never speculated. With CPU to spare it saves 0.6 ms at the median (peak-latency.md). So a near gateway
now speculates too, but only while the *mean* confirmation takes under 2 ms (`Tuning.LocalSpeculationLatency`), which stops it under overload.

## Details

- A request's id is its send time, so the quorum keeps one answer per member and nothing per request. Rounds overlap freely.
- Rounds go to the leader and the follower that answered last: two messages instead of three. Overdue rounds, and one every 100 ms, go to all.
