# Overload from thousands of clients

**Problem** (K486, K203). On 2 cores, three times the capacity from 2,000 clients gave 10 to 20% goodput, and reads failed for up to 33 s afterwards.
Merely connecting 2,000 clients at a quarter of the capacity failed 90% of the reads for over 5 s. gateway-admission.md and client-isolation.md have the earlier designs.

Unless marked as quiet, figures are single runs of `smoke` with 50,000 customers and the servers on 2 CPUs of a Zen 3 that other work also used (load average 30 to 65).
They show collapse or its absence, and rank nothing finer. No run had a wrong answer.

## What each change did

Rows are cumulative. The load is 24,000 to 50,000 reads/s for 10 s, and the capacity 8,000 to 16,000.

| Change | Answers/s | Recovery | What the profile or the goroutines showed next |
|---|--:|--:|---|
| None | 1,400–5,000 | 6 s | |
| Send times, a mark on results that throttles clients, and no stream is closed for silence | 500–1,700 | 20 s | 1.8 GB a gateway: each new client opened HTTP/2 connections only to learn the cluster's id |
| That call uses a direct stream, and a stream's buffer starts at 4 KiB | 300–1,000 | 26 s | 11,000 goroutines waited for room in one inbox, and each step woke them all |
| The inbox is bounded for each stream | 0–140 | 3–7 s | 84,000 reads waited for confirmations, whose responses waited in the poller behind 2,000 clients |
| The receive gate | 0–6,000 | 9 s | The backlog moved into the sockets, where nothing refused or throttled it |
| A long wait at the gate throttles, and a longer one refuses | 2,000–11,000 | 0.5 s | Three refusals for each answer |
| A window for each client, and a random pause | 1,400–11,500; quiet: 51% and 73% of the capacity in the two halves | 0.4 s | One refusal for each answer |
| Throttling begins at a quarter of the refusing queue length, and an overloaded gateway is pinged later | 10,000–13,000 after 3 s | 0.2 s | The messages of answers |

Wrong guess: that the cause was the one in the bug report, expired requests and replaced streams. Fixing only that made it worse, because replacing a stream had at least discarded its backlog.
The cause was receive livelock. Go serves ready sockets in FIFO order, so a response needed a lap of all clients, and a read needs several responses.

## Priority for responses

| Option | Outcome |
|---|---|
| Refuse at once while an alarm is overdue | Not built: after a pause of the process it refuses everything that arrived meanwhile |
| Bound the reads in flight | Not built: reads that wait for a coordinator failover would block leased reads |
| A poller of our own | Not built; see gateway-pacing.md |
| A gate that admits 64 streams each time an alarm has come through the poller | Kept. A waiting stream does not poll, so a lap is short. Without saturation it costs one alarm for 32 socket reads |
| The gate only throttles, and the loop's queue refuses | Failed: 1,700 answers/s. Before the first mark the wait passed 600 ms, and pings and checks tripled the turns |

## Whose clock

The gateway takes the lowest arrival time minus send time as the offset of the clocks. A client whose clock stops, as on a suspended machine, then looks late for ever.
So samples last two epochs of 0.5 s. Epochs count the loop's periods, so they stand still in a paused gateway, and they are 20 times as long during overload.
Every error of the estimate is then on the side of serving a read, except for up to 1 s after a shorter stop of the client's clock.

An estimate in the client was not built. It includes the way back, so a busy client would make its own reads look late.
A request is dropped once it has expired, and not at half its timeout as in the queue: reads that waited 3 s for a paused gateway can still be answered.

## A busy gateway or a lost connection

TCP cannot tell them apart, because a proxy acknowledges for a peer that it has lost. A new connection can: a gateway serves in FIFO order, so if the new one answers first, the old one is lost.
Until then the stream keeps its reads, and they also go to a gateway that is not silent. That replaces the doubling timeout between replacements.

## Client rules

The gateway's mark replaces the budget of refusals, by which each client had to be refused ten times before it held back. A pause of a fixed time cannot serve both a client with
20 reads/s and one with 20,000, and one that the gateway computes from an equal share starves a heavy client beside many light ones. So the pause is 8 reads, and at most 500 ms.
The Python client had no throttle, and now has the same one.

## Not fixed

- Goodput stays below 90% on 2 cores, at about 70%. Each answer has two messages to itself, and the marks oscillate: all clients pause, then all send.
- K203 on a starved machine. With a load average of 150 on 32 CPUs and the generator 2 s late, 13 reads of `TestSchedules/overload` timed out, 11 of them after a check had ended their stream.
  The stream now gets as long again as its check took, in case only the client was slow to read it.
- K112. A window for each client that follows its latency was designed and not built: a store that is slow without a queue would hold every client at the smallest window,
  and bug-K112 shows that even 32 permits miss the test's bound. It needs priorities in the hosts. A [spare loop](read-limits.md#bursts-k112) later avoided that.
- K30 and K130. gRPC sends its own status for an oversized message before a handler runs, and no status can pass a partly written message. A trailer that is set in advance
  cannot be withdrawn, and would spoil every other status.

## Small batches behind the gate

With 2,000 clients the backlog is in the sockets, so the loop saw one read at a time and sent a message every 100 µs, for reads that had already waited 350 ms. The coordinators alone took
0.18 of the 2 cores. The delay at the gate now lengthens the message interval, as the stores' queueing delay does, up to 2 ms. One pair of runs on 2 CPUs of a busy machine: goodput in the two halves
went from 46% and 52% to 57% and 66%.

**90% is out of reach on 2 cores.** The capacity is found with 2 clients, at about 75 µs a read beside the fixed costs. A client with 30 reads/s has nothing to batch, so each of its reads adds a receive, a send and a step, which
the profile puts at 35 µs. That bounds goodput near 68%. Holding reads back in the client for a batch of three would add 100 ms to each.
