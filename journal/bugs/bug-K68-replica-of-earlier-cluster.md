# K68: a replica with an earlier cluster's disk answers, and its schema stays in the gateways

**Found by** an independent tester (a model): while the coordinators had no leader, leased reads returned the earlier cluster's data, and gateways swapped column values until they were restarted.

**Cause.** A replica compared its history only with a directive, and the gateway compared nothing.

**Fix.** A store response names the history of its results, and reads only shards of that history. The gateway checks it before it uses a result, an error or a schema.
A gateway that has heard from no coordinator expects the history of the read's lease, and adopts it once a replica agrees, so its caches never hold two histories.

Rejected: a header on the stream, because a gateway opens its streams before it knows the history; and refusing reads until a directive arrives, because leases must work without coordinators.

**Test.** `TestResultsOfAnotherHistoryOrStoreAreDiscarded`, `TestSchemaOfAnotherHistoryIsNotCached` and `TestNewGatewayWithoutCoordinatorsChecksLeaseAgainstStores` in `internal/gateway`; `TestResponseNamesItsStoreAndHistory` in `internal/store`.

**Cost.** At most 11 bytes in each store response, and one comparison for each result. A replica of the first release names no history, and stays unchecked.
