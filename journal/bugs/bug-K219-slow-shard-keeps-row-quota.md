# K219: a slow shard kept the quota of rows

**Found by** a review of the fix of K112, and shown in the loop's simulation. While one graph shard answered only probes, half or more of the wide walks that did not need it got `OVERLOADED`.

**Cause.** A round freed its rows only at its end, or when its shard was silent.

**Fix.** A round counts for at most 50 ms plus the distance to the stores.

Freeing the rows of each answered lookup would still let the slow shard's lookups fill the quota. Suspending the quota while a round is late would not end, because the rounds that then flood the links make all later ones late.

**Test.** `TestLargeRoundsOfABlockedShardDoNotFailOtherWalks`.

**Cost.** A graph store that answers fewer than about 160,000 rows a second gets more than the quota, so small reads wait longer behind a burst there (K112).

K246 restricts this fix to the time in which a graph shard is blocked, which removes most of that cost.
