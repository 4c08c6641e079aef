# K383: a new client's concurrent packed reads time out on a gateway that does not know their term

- **Found by** an independent tester (a model), as the rest of [K376](bug-K376-lease-of-unknown-term-fetches-schema-for-each-read.md).
- **How it showed.** A gateway was cut off from the coordinators, and the sequencer had an election. A new Go client made 256 concurrent packed reads with a timeout of 1 s.
  In 4 of 8 starts, 12 to about 140 failed; without the election, none did in 4 starts. The machine was short of CPU. No answer was wrong.
- **Cause.** Both clients fetched the schema once for each concurrent caller, and for an unknown term the gateway fetched and indexed it again for each of those calls.
- **Fix.** In both clients, a caller waits for the running fetch of its history and term, for at most half of its timeout. If that fetch fails or lacks its columns, it makes its own, so it never gets another caller's error.
  The gateway shares a fetch between concurrent calls with the same generation and term, also for leases. That fetch does not end with a caller.
  Rejected: caching the result for rows in the gateway. No replica compares a row's term, so one schema of another history would reach every later client.
- **Tests.** `TestConcurrentDecodesShareOneSchemaFetch`, `TestSchemaForRowsOfAnUnknownTermIsFetchedOnce`.
  As an expected failure, the last one required that cache for consecutive calls. It now requires one fetch for equal concurrent calls, and separate ones for calls that differ or come later.
- **Cost.** If the first caller's fetch fails, the others start theirs later, and concurrently.
- **Not covered.** A Go client of an earlier release still causes one fetch for each `written_generation` among its first rows.
- **Later.** The clients' waiting caused [K425](bug-K425-waiter-ignores-shared-schema-fetch.md). Its fix changed the Go client's sharing and removed the Python client's.
