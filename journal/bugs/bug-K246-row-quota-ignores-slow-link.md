# K246: the quota of rows did not hold on a slow link

**Found by** an independent tester (a model), after the fixes of K218 and K219: with graph hosts behind 100 Mbit/s, one client's 400 walks made 8 to 19 of another's 160 one-node reads fail with `STORE_UNAVAILABLE`.

**Cause.** A round stopped counting after 50 ms, and a queued one started at half of its time, although the rows of earlier rounds were still on the FIFO link.

**Fix.** Both rules apply only while a graph shard is blocked: each replica has failed, is silent and receives nothing, or has answered a message that was sent 25 ms after its queries last advanced. A slow link delays that message too.
Otherwise a read that expires with a queued round gets `OVERLOADED`, unless another store has not answered it.

**Test.** `TestQuotaOfRowsHoldsWhileASlowStoreDelivers`, beside those of K218 and K219. The tester's case had no failed small read in 4 runs, and a median of 0.22 to 0.44 s instead of 3.3 s.

**Cost.** A shard that is slow but delivers steadily keeps the quota, so wide walks that do not need it wait for their turn. While a shard is blocked, the quota does not protect slow links to the others.

**Remains of K112.** At 40 Mbit/s the same burst gets up to half of the small reads `OVERLOADED`, as it could before K219. The likely cause is that a large response outlasts the 30 ms after which a shard counts as silent, which frees the rows of its reads.
