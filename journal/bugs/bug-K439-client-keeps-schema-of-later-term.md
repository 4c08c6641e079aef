# K439: a client keeps a discarded schema for the term of an old lease

- **Found by** an independent tester (a model), as the rest of [K351](bug-K351-client-keeps-discarded-schema.md) and [K361](bug-K361-gateway-keeps-unpublished-schema.md).
- **How it showed.** A rollback published a new column in a new term, and a client made its first feature read on a lease from before the rollback.
  After the rollback was undone, the client returned a later row's value under that column's name (P2). Both switches must fit in one lease.
- **Cause.** `schemaCache.coverRow` answered for the lease's term with the later term's schema, which had no `max_written_generation`, or one of the later term.
- **Fix.** If a later term follows the row's, the limit is at most the last generation of the row's term (`limitToTerm`). Like K361, this needs both the gateways and the client.
- **Test.** `TestSchemaForARowOfAnEndedTermIsLimitedToThatTerm`. The tester's script passes.
- **Cost.** The gateway copies the schema for each such call. Without a rollback no row of that term is above the limit, so no fetch is added.
