# K366: a gateway without coordinators answers a valid lease from discarded caches

**Ended by [numbered epochs](../numbered-epochs.md).** Cache keys are now unique. The rest describes the mechanism that they replaced.

- **Found by** an independent tester (a model), testing the fix of [K350](bug-K350-gateway-keeps-discarded-history.md).
- **How it showed.** A gateway was cut off from the coordinators while a rollback was undone. One retention window later, it answered another gateway's leases with discarded column names. The test also shows discarded documents.
- **Cause.** Only the replicas' check for conflicting terms protected it, and they had trimmed the term that conflicts.
- **Fix** (`Pin.HasUnknownTerm`). If the gateway knows terms but not the lease's, the read neither uses nor fills the schema and document caches. The tester's script passes.
  Rejected: refusing the lease or restarting the gateway, because an ordinary election during a partition looks the same.
- **Test.** `TestLeaseOfAnUnknownTermBypassesTheCaches`.
- **Cost.** Until the gateway hears of that term, each such read fetches the text of its documents. For the schema, see [K376](bug-K376-lease-of-unknown-term-fetches-schema-for-each-read.md).
- **The cached dimension.** If the dimension was first set during the rollback, the gateway refused a valid vector (P5). For a lease of an unknown term, it now checks a vector that its cache refuses against the lease's schema, after the read.
  `TestLeaseOfAnUnknownTermIsNotCheckedAgainstTheCachedDimension` shows it. Only the invalid vectors of such leases now reach the stores, as all do before a gateway has a schema.
- **Still open.** A token without a term, as 973879a and earlier releases issue, is answered from the discarded caches (P2). `TestLeaseWithoutATermBypassesDiscardedCaches` is expected to fail. For page tokens, see K353.
  Such a token is the same for a generation of either history, so the gateway can only bypass its caches for ordinary tokens too. Doing so for all would bring back K376 in every rolling upgrade.
  Tried: bypassing them only if the gateway knows no term for the token's generation. The test still failed, because its generation is in the discarded term.
  And with no rollback, 200 reads of one such lease on a gateway without coordinators made 200 schema fetches instead of none, which is K376. A cache for those would again have no term for its key.
