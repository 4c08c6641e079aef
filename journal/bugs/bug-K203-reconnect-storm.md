# K203: thousands of new clients make an overloaded cluster time out

**Found by** the `overload` schedule on 2 cores, once it had the profile's read timeout of 5 s again (K34). In its third scenario 2,000 new clients send three times the capacity.
12,000 to 13,000 reads ended at their deadline with `UNAVAILABLE` ("did not answer a ping") instead of `OVERLOADED`. With the servers on 2 cores and the generator on 4 others it was 43,000,
and goodput was 8 to 13% of the capacity. No answer was wrong, and the cluster recovered within 3 to 5 s of the end of the overload.

**Cause.** Each client opens a stream and a gRPC connection to each gateway, and two saturated cores need seconds to accept them all. A client takes 600 ms of silence for a lost connection.
It then replaces the stream, and probes and replaces the gRPC connection, which adds to the work that delays the answers.

**Tried**, all on 2 cores shared with the generator:

| Change | Reads with another error than `OVERLOADED` | Goodput in the second half |
|---|---|---|
| None | 13,080; 12,080 | 19% |
| A ping timeout of 4 s | 0; 217 | 32%; 29% |
| No probe of the gRPC connection after a silent stream | 5,620 | 85% |

Neither ends the errors. The first would let one silent connection outlast a read's timeout, and the second would leave unary calls on a lost connection. TCP acknowledgements cannot tell
a busy gateway from a lost connection, because a proxy acknowledges for a peer that it has lost.

Two narrower forms keep the failover of established connections. They ran on 2 cores that other test suites also used, so only the failure is reliable, not the counts:

| Change | Reads with another error than `OVERLOADED` |
|---|---|
| None | 15,990; 43,090 |
| No probe of a gRPC connection that was never opened | 15,917 |
| That, and a ping timeout of 2 s until a stream's first answer | 12,594 |

**Open.** The guess that only small machines are affected was wrong: on 32 cores, beside the rest of the suite, 2,532 reads failed so. `TestSchedules/overload` reports the timeouts of its last scenario
as an expected failure, and still checks every answer. `overload-long-timeout` has the earlier timeout of one minute, and accepts no error but `OVERLOADED`.
