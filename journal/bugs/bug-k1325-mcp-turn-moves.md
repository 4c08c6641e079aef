# K1325: an MCP turn moved to another generation

**Found by** an independent tester (a model): after 10,000 other turns, a turn that was within its lease read a newer value without an error.

**Cause.** The table evicted turns in the order of their creation, and took an evicted name for a new turn.

**Fix.** A turn is evicted only without a current lease, and the hash of its name stays. A later call with that name gets `LEASE_EXPIRED`.

**Cost.** About 20 bytes for each ended turn, until the server exits. A Bloom filter would bound that, but would in time refuse new names.

**Test.** `TestEvictedTurnGetsNoSecondSnapshot`.
