# K112: one client's long reads or unary burst got others refused

**Found by** an independent tester (a model): other clients' small reads got `OVERLOADED`.

**Cause.** One client could hold every permit, and all unary callers shared one queue.

**Fix.** Each connection has its own queue, and one below an equal share gets permits beyond the limit.

**Test.** `TestClientWithSlowReadsDoesNotTakeThePermitsOfOthers`, `TestUnaryClientThatTakesNoResponseIsLimited`, `TestFlowsTakeTurns`.

**Still open.** Others are no longer refused, but their queries share the links with the 512 reads that execute. Beside a burst of 8,000 filter walks of 2,000 steps, unary or streamed, the slowest small read took 1.3 to 3.4 s on a heavily loaded machine.
