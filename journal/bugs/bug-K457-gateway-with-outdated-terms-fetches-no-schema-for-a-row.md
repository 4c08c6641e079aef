# K457: a gateway with outdated terms gets no schema for a packed row (open)

- **Found by** an independent tester (a model), testing the fix of [K440](bug-K440-gateway-without-terms-fetches-no-schema-for-a-row.md).
- **How it showed.** A gateway missed the publication of a lease's generation, and the replicas restarted while the outbox and the coordinators stayed down.
  New clients' leased feature reads through that gateway failed with `STORE_UNAVAILABLE`, although the lease worked over HTTP (P5, READ-9). With the gateway and the Go client of 96146e8, the case without an election passed.
- **Cause.** `schemaCache.coverRow` sent only the terms that the gateway knew. They match below the row's generation, so each restarted replica refused.
- **Tried and reverted (b6b4f0a).** If the row's term was the last known one and its generation above the known ones, the request had that generation and term, as for a lease over HTTP. The tester's script passed without an election.
  But the read that now succeeded cached its schema, and so gave one more way to the wrong answer of K464.
- **Test.** `TestGatewayWithOutdatedTermsSendsTheTermOfALaterRow` is expected to fail.
- **Second case.** If the gateway has also missed the election that began the lease's term, the reads fail too, as in 96146e8. `TestGatewayWithOtherTermsSendsTheTermOfARow` is expected to fail. A restart of that gateway ends the failure.
  Not tried: sending `termlist.NewMatchOnly` there too. That path returns no `max_written_generation`, so an unconfirmed replica's schema would extend the open wrong answer of [K361](bug-K361-gateway-keeps-unpublished-schema.md) to a case that is now refused (from the code).
- **Later.** Fixed by [giving each generation its schema](../schema-by-generation.md), whose tests replace those named above.
