# How the Go client chooses a gateway

**Problem.** With one of three gateways cut from the servers, 12% of all reads failed and 29% took over 1 s. The client avoided a gateway only after a transport error or an
unanswered gRPC health check, which took 400 ms for a paused one and never happened for one that was cut off. A slow one kept 1/n of its share on purpose, so that its recovery
was noticed. The target is a p99.9 of 20 ms over the 10 s around a pause: at 30,000 reads/s, 300 reads, or the paused gateway's share of 20 ms. No failure detector is that quick
and also right, so late reads must be repeated before anyone knows why they are late.

**Choice.** One state machine (`client/read_router.go`), without a clock or I/O, which the tests drive through a simulated network. `docs/api.md` has its rules.

| Question | Options | Chosen, and why |
|---|---|---|
| What starts a hedge | Silence of the stream; the age of one read | The read's age. A gateway that has lost only the coordinators still answers leased reads, so its stream is never silent |
| After what time | A percentile over all gateways; a multiple of the fastest gateway's mean | The second, with a floor of 10 ms. A slow gateway that gets half the reads raises a common percentile until it no longer looks slow. Avoided gateways do not count, because a dead one keeps its last, low mean |
| When a gateway returns | After a fixed time; when its health check passes; when it answers a read in time | The last, so one that stalled for 10 ms is back within a round trip, and the others do not carry its load for long. Health checks cannot show a slow link, and fail on every gateway at once without a coordinator majority, when leases still work |
| How an avoided gateway gets that read | A small share of real reads; a copy of a read that another gateway serves | A copy. A share of 1% already decides the p99 |
| What bounds the extra load | A rate; tokens earned by answers | Tokens: 0.05 for an answer, and 1 spent on a hedge and on every refusal, retried or not. Under overload the refusals keep the balance at 0. The cap of 1,000 covers the reads in flight to a gateway that stops: 225 at 90,000 reads/s from two clients |
| What starts the throttle | An empty token balance; also an empty balance that only refusals spend | The second, because hedges empty the first without any refusal ([K359](bugs/bug-K359-hedges-start-the-throttle.md)) |
| How a dead connection is found | The gRPC health check; a ping on the stream | The ping. The health check uses another TCP connection, so it says nothing about this one. Without any ping, a read that rightly waits a minute for its session would be restarted for ever |

**A flaw found while designing it.** "Avoided until it answers in time" flaps on a gateway that serves leased reads and holds default ones: each leased answer brings it back, and the hedges
of the default reads then use up the tokens. Counting its late reads instead fails the other way, because one read that is slow everywhere marks every gateway. The router therefore counts *overtaken* reads,
which another gateway has answered although it got them no earlier. That is evidence against one gateway, and against no other.

**In the simulation** (10,000 reads/s, 1 ms gateways, 2 or 3 of them), a gateway that is killed, paused, 50 ms slow, stale, or cut from a store or from the coordinators fails no read. The slowest read takes
under 15 ms, after 100 ms none is slower than normal, and the copies add 1%. With half of the reads refused, or all of them slow, the load grows by under 1%; with a third of them slow everywhere, by 6%.

**Urgent reads.** The audit once saw two reads of the Go client time out beside bursts and a slow gateway, on a starved machine under the race detector. Their last error was a ping timeout. That
history was not kept and no repeat failed, but reading the router showed two ways to that result, which `TestLastReadLeavesAGatewayThatOnlyAnswersPings` reproduces. When over 5% of the reads are late,
the hedges at 10 ms spend every token. And no hedge went to a gateway that had disconnected, which only every twentieth *new* read probes. A read that has used a quarter of its timeout now
goes to any other gateway, on a second budget of 5%. A free hedge would double an overload for callers with short timeouts, and a debt on the one budget would stop the quick hedges for minutes after an outage.

**Limits.** A read that is costly everywhere is run twice if tokens remain. One message that takes over 8 s to arrive looks like a dead connection.

## The read path

The earlier client woke a sending goroutine for each read, and decoded each batch of results into fresh memory. Now the caller writes to the socket if no other goroutine does, and otherwise appends to the next
message. The receiving goroutine splits results in the receive buffer. `GetContext` copies its own response once and decodes it on the caller's goroutine, so one stream's responses are decoded in parallel,
and a kept response no longer holds its whole batch in memory. Reading straight into fresh memory was not built: it must be zeroed first, which costs about as much as the copy.
