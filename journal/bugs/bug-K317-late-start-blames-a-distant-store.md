# K317: a read that starts late blames a distant store although the blocker is known

- **Found by** a developer (a model), from a lead in the code. The fix of K297 caused it.
- **How it showed.** In the gateway's simulation, the graph store blocked publication and the feature store was 30 ms away. 8 of 770 session reads with a timeout of 80 ms got `STORE_UNAVAILABLE` for the feature store.
- **Cause.** A shard whose round trip was half of the wait always counted as the cause of the wait.
- **Fix.** It does not if the reason of the wait names another store.
- **Test.** `TestReadThatStartsLateNamesTheBlockerInsteadOfADistantShard`.
- **Cost.** None. If the reason names no store, the gateway cannot tell a distant shard from a slow one, and names it as documented.
