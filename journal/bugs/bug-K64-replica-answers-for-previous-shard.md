# K64: a replica answers for its previous shard

**Found by** an independent tester (a model): after a replica's `shard` was corrected, gateways still sent it the old shard's reads, and customers were absent.

**Cause.** A store read named no shard, and a replica answered any key from its own data.

**Fix.** Store hosts had already fixed the reported case: a host routes each key by its hash, and refuses a shard that it lacks. The same mistake remained for a host that is
moved to another store under its name and address. A response now names its store, and the gateway discards one of another store.

**Test.** `TestReleasedShardIsAbsentUntilItIsAddedAgain` in `internal/store`; `TestResultsOfAnotherHistoryOrStoreAreDiscarded` in `internal/gateway`.

**Cost.** Two bytes in each store response.
