# K427: a read of an unknown group blocks its client's valid leased reads

- **Found by** an independent tester (a model), reading the fix of [K392](bug-K392-gateway-without-coordinators-refuses-newer-group.md), which caused it. It was never released.
- **How it showed.** The sequencer had had an election since the lease, the outbox and the coordinators were down, the replicas had restarted, and one was paused.
  With 16 reads of an unknown group, about 400 of a client's 784 valid reads failed. No answer was wrong.
- **Cause.** `CheckNewest` sent only the lease's term, so each restarted replica refused to supply its schema. Each such read then waited 2 s for the paused one, and so did the later results of its stream.
- **Fix.** `CheckNewest` also sends the published terms, unless they lack the read's term. A failed fetch also fails the reads of that term that arrived before its end.
- **Tests.** `TestNewestSchemaIsRequestedWithThePublishedTermsOnlyForAKnownTerm`, `TestFailedFetchOfTheNewestSchemaIsSharedWithEarlierReads`.
- **Cost.** None.
- **Not covered** (from the code). If the gateway has also missed the replicas' newest term, they still refuse. With a silent replica, a read of an unknown group then still delays its stream by 2 s.
  `TestSchemaFetchDoesNotDelayOtherResultsOfItsStream` shows the delay with replicas that are made to refuse, and is expected to fail. No fix was tried.
- **Later.** Fixed by [giving each generation its schema](../schema-by-generation.md), whose tests replace those named above.
