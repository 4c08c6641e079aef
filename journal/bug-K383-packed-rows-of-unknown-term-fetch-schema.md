# K383: a new client's concurrent packed reads time out on a gateway that does not know their term

Found by an independent tester (a model), as the rest of [K376](bug-K376-lease-of-unknown-term-fetches-schema-for-each-read.md). **Not fixed; no fix was tried.**

**How it shows.** A gateway is cut off from the coordinators, and the sequencer has an election. A new Go client makes 256 concurrent packed reads with a timeout of 1 s. In 4 of 8 starts, 12 to about 140 failed; without the election, none did in 4 starts. The machine was short of CPU. No answer was wrong.

**Cause** (from reading the code). `DecodeFeatures` fetches the schema once for each concurrent caller, and for an unknown term the gateway fetches and indexes it again for each of those calls. One fetch at a time for each key in the client may be enough.

**Test.** `TestSchemaForRowsOfAnUnknownTermIsFetchedOnce` is expected to fail. It shows the gateway's repeated fetch, not the timeouts.
