# Gateway: one event loop, paced rounds, and admission

## Problem

A read is about 4.3 graph lookups in 3 dependent rounds, a feature lookup, a search on every document shard and a confirmation. Sent alone that is about 13
messages, and a message costs far more than the lookup in it. Earlier prototypes showed that batching whatever happens to be queued averages 1.1
calls a message, so batches have to be formed on purpose.

## Design

- One loop owns every read as a state machine. Requests are decoded before it and responses encoded after it, on the client stream's goroutines.
- All reads advance in common rounds, one message per shard and round, whatever hop each is at. The interval is 0 below 2,000 reads/s per gateway and grows to
  `Tuning.RoundInterval` at 14,000. With at most two reads in flight nothing waits.
- The loop's alarm is a timerfd on Linux, because an idle Go runtime waits for timers in `epoll_wait`, whose timeout is in whole milliseconds. Its gain was not measured.
- The transport is `executor.Link`: `Send`, `Close` and a receive callback.

## Measurements

`local` profile with 200,000 customers, 2 gateways, 4 s runs, gRPC links. **The 32-core machine was shared, at a load average of 26 to 108**, so these are single runs
that show where the CPU goes. They do not rank the intervals, and none is a latency result.

| Interval | Reads/s | Load average | p50 / p99 ms | Gateway cores | All servers, µs a read | Errors |
|---|---|---|---|---|---|---|
| 0 | 30,000 | 64 | 84 / 279 | 2.8 | 505 | 0 |
| 0 | 30,000 | 84 | 203 / - | 2.8 | 550 | 3,921 |
| 500 µs | 30,000 | 108 | 18 / 48 | 4.3 | 690 | 0 |
| 500 µs | 30,000 | 83 | 141 / - | 2.5 | 515 | 9,492 |
| 500 µs | 30,000 | 62 | 360 / - | 1.7 | 609 | 51,896 |
| 1 ms | 30,000 | 57 | 18 / 43 | 3.9 | 652 | 0 |
| 1 ms | 30,000 | 26 | 21 / 125 | 3.7 | 629 | 0 |
| 1 ms | 30,000 | 91 | 33 / 125 | 3.5 | 609 | 0 |
| 2 ms | 30,000 | 80 | 381 / - | 2.0 | 656 | 42,013 |
| unpaced | 3,000 | 26 | 2.1 / 5.0 | 4.0 | 5,944 | 0 |

No run had a wrong answer. The runs with errors were starved of CPU; their error reasons were not recorded. 500 µs is therefore **a calculation, not a measured optimum**: a
filtered read takes a confirmation and four rounds, which must fit in 5 ms.

The gateway spends 115 to 130 µs a read at 30,000 reads/s and 1 ms, against a budget of 35. Its profile there: the loop 29%, socket writes 21%, `memmove` 13% (mostly the 21 KB of
documents, copied into the response and again into gRPC's write buffer), the scheduler 11%. At 3,000 reads/s it uses as many cores as at 30,000: the scheduler takes 32%,
system calls 26% and the loop 13%.

Wrong guess: that a message costs 20 to 60 µs a side. Dividing the 3,000 reads/s run by an estimated 13 messages a read gives about 100 µs in the gateway alone. Each passes
through five goroutines (loop, link, gRPC writer; gRPC reader, link), and every hand-off can wake a thread. A round of 18 messages every 500 µs cannot fit the budget at that price;
a cheaper transport is worth more than any interval.

## The interval, measured with direct streams

`peer` with 200,000 customers on 6 cores; five 8-core virtual machines each ran every setting once, in rotated order, for 6 s. Median (worst). The interval is the maximum, reached at 14,000 reads/s.

| Reads/s | Figure | No pacing | 1 ms | 4 ms |
|---|---|---|---|---|
| 300 | p50 ms | 1.6 (2.0) | 1.8 (2.1) | 1.5 (2.1) |
| | p99 ms | 3.0 (3.4) | 3.6 (4.2) | 2.9 (4.2) |
| 3,000 | p50 ms | 1.4 (1.7) | 1.7 (2.4) | 2.3 (2.4) |
| | p99 ms | 3.8 (4.2) | 4.1 (6.9) | 5.0 (5.8) |
| 15,000 | p50 ms | 6.3 (7.0) | 7.4 (10.2) | 15.9 (18.2) |
| | p99 ms | 21.8 (24.6) | 20.0 (24.3) | 23.8 (36.9) |
| | CPU µs a read | 289 (299) | 277 (309) | 249 (278) |
| 30,000 | Runs with no refusal | 2 of 5 | 1 of 5 | 1 of 5 |

A sixth machine was slower by a factor of two and did not finish; it is left out. At 300 reads/s nothing is paced, so those rows show the noise, and that a lone read does not wait. With three shards
pacing buys little: 4 ms saves 14% of the CPU for 2.5 times the median, and 1 ms is within the noise of none, because a busy loop forms batches by itself. With 16 shards, 1 ms was
slightly better than 500 µs (peak-latency.md), so it is the default. An earlier series on overloaded hosts ranked nothing and was discarded.

## Admission

gateway-admission.md continues this section, with runs on a cluster.

A fixed limit on reads in flight cannot tell overload from the 15,000 reads that a one-second coordinator failover releases at once, which must not fail. So each client has a queue,
and is refused only when that queue has stood for 250 ms *and grown*. In a simulation at a capacity of 30,000 reads/s (`executor_test.go`), a burst of 20,000 drains with no refusal, and
at three times capacity more than 94% of capacity is served with a queue delay under 100 ms. Goodput was not measured on a real cluster.

Growth alone was too eager at low rates: under the race detector, the growth test had 25 reads refused at 500 a second, where a pause of the stores can queue only a few hundred.
A queue of up to 1,024 reads now starts the refusals only after 2 s. At three times the peak that length is passed within the 250 ms, so the `overload` schedule should not change; it was not measured again.

Reads that wait for a stalled shard leave the execution window, or a dead shard would block the reads that do not need it. At first they were unbounded. The test of a client that stops
reading then failed on two cores with the race detector: a starved store counted as stalled, and the client's whole queue started, past its budget of unsent results.
They now have their own limit, `MaxStalledReads`. That test also counted hedged queries as executions; it now counts executions at the gateway, against the same bound.

Refusal was first decided for each read as it was decoded. On a starved CPU, decoding one message of 2,548 reads took long enough for the queue to stand and grow, and the
rest of that message was refused: `TestDeadShardFailsOnlyItsReads` got `OVERLOADED`. A 30 ms sleep after every 256 decoded reads reproduced it in 3 of 3 runs. Refusal is now
decided once per message, when it arrives, and the same sleep fails 0 of 3.

## Hedging

Hedging on age alone would double the load exactly when a store is saturated. A batch is hedged after one timeout (3 ms + 2 × mean + 4 × deviation) only if its replica has answered
*nothing* in that time, and after four otherwise. An empty batch serves as a probe, which tells a busy replica from a paused one.
