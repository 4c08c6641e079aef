# K112: one client's long reads or unary burst got others refused

**Found by** an independent tester (a model): other clients' small reads got `OVERLOADED`.

**Cause.** One client could hold every permit, and all unary callers shared one queue.

**Fix.** Each connection has its own queue, and one below an equal share gets permits beyond the limit.

**Test.** `TestClientWithSlowReadsDoesNotTakeThePermitsOfOthers`, `TestUnaryClientThatTakesNoResponseIsLimited`, `TestFlowsTakeTurns`.

## Delay behind large rounds

Others were no longer refused, but their queries shared the FIFO links with the rounds of 512 walks, each of up to thousands of rows.

**Fix.** Rounds of over 32 rows share a quota of requested rows, for which clients take turns.

**Test.** `TestReadPassesTheLargeWalksOfAnotherClient`, `TestQueuedRoundsSurviveFaultsAndDeadlines`, `TestLargeRoundsOfASilentShardDelayNoOtherReads`. Small reads beside a burst of 8,000 filter walks of 2,000 steps, two runs each on a busy machine: the p99 fell from 441 and 479 ms to 32 and 36 ms, and the maximum from 632 and 882 ms to 284 and 332 ms. Two later runs, beside test suites, had a p99 of 44 and 46 ms and a maximum of 354 and 961 ms.

**Cost.** One allocation for each large round. The throughput of wide walks was not measured.

**Still open.** A read still waits for the small rounds and the host walks of the 512 reads that execute. `TestReadPassesTheExecutingReadsOfAnotherClient` is the expected failure.

**Tried.** With 32 permits instead of 512, that read still took 202 ms in the simulation, and the tests of goodput, bursts, pauses and distant stores failed. A limit that adapts to the delay acts too late, because a burst takes
all permits before the first answer. What remains is a priority for each client on the links and in the hosts, which changes the store protocol.

## A spare loop

One loop still behaves so. During a burst the gateway now starts [another loop](../read-limits.md#bursts-k112), with its own links, for the callers that have few reads.

**Test.** `TestReadPassesTheBurstOfAnotherCaller`, `TestSpareLoopTakesOnlyLightCallersAsFarAsItHasRoom`.
