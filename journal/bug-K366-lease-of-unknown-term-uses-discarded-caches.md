# K366: a gateway without coordinators answers a valid lease from discarded caches

- **Found by** an independent tester (a model), testing the fix of [K350](bug-K350-gateway-keeps-discarded-history.md).
- **How it showed.** A gateway was cut off from the coordinators while a rollback was undone. One retention window later, it answered another gateway's leases with discarded column names. The test also shows discarded documents.
- **Cause.** Only the replicas' check for conflicting terms protected it, and they had trimmed the term that conflicts.
- **Fix** (`Pin.HasUnknownTerm`). If the gateway knows terms but not the lease's, the read neither uses nor fills the schema and document caches. The tester's script passes.
  Rejected: refusing the lease or restarting the gateway, because an ordinary election during a partition looks the same.
- **Test.** `TestLeaseOfAnUnknownTermBypassesTheCaches`.
- **Cost.** Until the gateway hears of that term, each such read fetches the text of its documents. For the schema, see [K376](bug-K376-lease-of-unknown-term-fetches-schema-for-each-read.md).
- **Still open**, with an expected failure each.
  - A token without a term, as 973879a and earlier releases issue, is answered from the discarded caches (P2): `TestLeaseWithoutATermBypassesDiscardedCaches`.
    Bypassing them for all such tokens would bring back K376 in every rolling upgrade. For page tokens, see K353.
  - If the dimension was first set during the rollback, the gateway refuses a valid vector (P5): `TestLeaseOfAnUnknownTermIsNotCheckedAgainstTheCachedDimension`.
    The check precedes the selection of the generation. Deferring it would send the invalid vectors of every leased read to the stores.
