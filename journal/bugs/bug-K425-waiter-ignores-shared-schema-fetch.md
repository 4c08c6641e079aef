# K425: concurrent reads time out after a schema change if the round trip is long

- **Found by** an independent tester (a model), reading the fix of [K383](bug-K383-packed-rows-of-unknown-term-fetch-schema.md), which caused it. It was never released.
- **How it showed.** With a round trip of 400 ms and a timeout of 1 s, 19 of 20 concurrent reads failed after each added column, in both clients. There was no fault.
- **Cause.** A caller waited for another's fetch for half of its time, and then only for its own, which came too late.
- **Fix.** In Go, a caller waits only for a fetch whose generation covers its row. It still starts its own after half of its time, and takes the first that succeeds (`client/schema_fetch.go`).
  Python no longer shares fetches, because an operation cannot wait for two things. It requests the response's generation, so the gateway shares the fetches of its concurrent reads at one generation.
- **Tests.** `TestWaiterTakesTheSchemaFetchThatSucceedsFirst`, `TestRowOfALaterGenerationDoesNotUseTheRunningSchemaFetch`, `test_read_does_not_wait_for_the_schema_fetch_of_another`.
- **Cost.** Python makes one `GetSchema` call for each concurrent read, as in 96146e8. Go makes one for each concurrent row whose generation is above that of the running fetch.
