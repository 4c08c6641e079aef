# K1377: a large `Erase` stalls publication

An independent tester (a model) sent 250,000 ids to a cluster with 24 graph shards. The call was refused for its size, but publication stalled for 35 to 90 s.

**Cause.** The hosts were asked to watch the ids before the size was checked. Each tick then visited every id of every shard, under a lock that commits need.

**Fix.** The outbox encodes the call first, and its refusal names `entity_ids` and the number that fit. A watchlist has two maps that it rotates, so expiry takes constant time.
It allocates no set for an id without rows, and holds its lock for 1,024 ids at a time. The lookups of an erasure go to the backend 256 at a time.

**Cost.** Each call is encoded twice, and a host remembers an id for one to two minutes instead of one.

**Tests.** `TestRefusedErasureReachesNoHost`, `TestCheckErasureNamesTheNumberOfIDsThatFit` and `TestWatchlistForgetsKeysThatAreNotNamedAgain`.
