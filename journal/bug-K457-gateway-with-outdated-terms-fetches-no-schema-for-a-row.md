# K457: a gateway with outdated terms gets no schema for a packed row

- **Found by** an independent tester (a model), testing the fix of [K440](bug-K440-gateway-without-terms-fetches-no-schema-for-a-row.md).
- **How it showed.** A gateway missed the publication of a lease's generation, and the replicas restarted while the outbox and the coordinators stayed down.
  New clients' leased feature reads through that gateway failed with `STORE_UNAVAILABLE`, although the lease worked over HTTP (P5, READ-9). With the gateway and the Go client of 96146e8, the case without an election passed.
- **Cause.** `schemaCache.coverRow` sent only the terms that the gateway knew. They match below the row's generation, so each restarted replica refused.
- **Fix.** If the row's term is the last known one and its generation is above the known ones, the request has that generation and term, as for a lease over HTTP. The tester's script passes without an election.
- **Test.** `TestGatewayWithOutdatedTermsSendsTheTermOfALaterRow`.
- **Cost.** None: it is the same cached fetch.
- **Still open.** If the gateway has also missed the election that began the lease's term, the reads still fail, as in 96146e8. `TestGatewayWithOtherTermsSendsTheTermOfARow` is expected to fail. A restart of that gateway ends the failure.
  Not tried: sending `termlist.NewMatchOnly` there too. That path returns no `max_written_generation`, so an unconfirmed replica's schema would extend the open wrong answer of [K361](bug-K361-gateway-keeps-unpublished-schema.md) to a case that is now refused (from the code).
