# K440: a gateway without terms gets no schema for a packed row

- **Found by** an independent tester (a model), testing the fix of [K361](bug-K361-gateway-keeps-unpublished-schema.md).
- **How it showed.** The gateway and the replicas restarted while the outbox and the coordinators stayed down. A client's leased feature reads failed with `STORE_UNAVAILABLE`, although the lease worked over HTTP (P5, READ-9).
  New clients had always failed so ([K338](bug-K338-schema-needs-coordinators.md)). Since K361's fix, so did a client whose copy had a `max_written_generation`.
- **Cause.** `schemaCache.coverRow` sent no term if the gateway knew none, so each restarted replica refused.
- **Fix.** It sends the row's term. The Go client's generation may be of an earlier term, so the range is empty and can match but not conflict (`termlist.NewMatchOnly`). Replicas need no upgrade.
  The result is not cached, because the row may be of a discarded history. It has a limit if the replica is ahead of the request's generation.
- **Test.** `TestGatewayWithoutTermsSendsTheTermOfARow`. The tester's script passes, also with a new client.
- **Cost.** While a gateway knows no terms, each client's fetch that its cache does not cover goes to a replica. Equal concurrent fetches are shared.
- **Not covered** (from the code). If the restarted replicas have a later term than the lease, they still refuse, as they do over HTTP ([K356](bug-K356-no-schema-while-ahead-of-the-outbox.md)).
  A client whose copy has a limit then fails for a later row of another group, which it decoded before K361's fix.
