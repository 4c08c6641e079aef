# K1874: a removed node's certificate kept every right

**Found by** a tester (a model) who read the manual's limits.

**Cause.** Nodes refused a removed member by the name that it stated, and not at all on the membership service. With the key of a retired machine, a caller could change the members, read all data and fetch the cluster file.

**Fix.** A node's certificate has its name. While the views list that name as removed, every call with it is refused, over gRPC and HTTP. It may only read the views, which tell a node of its removal and of its return. Views that it sends are ignored.
The reason stays `NOT_LEADER`, so that a client whose request a removed node forwards tries another.

**What membership cannot decide.** A removed gateway serves until it is stopped, so [its certificate is not refused](bug-k1931-replaced-gateway-is-refused.md). A store host is never removed, only drained, and can get shards again. A view forgets a name when its id is reused, after 63 additions. A name that is added again has its old key's rights again.
Calls that are open at the removal go on. Ending all that needs a list of revoked keys, which is a new feature. So the manual still says to wipe the key.

**Cost.** With TLS, a removed member needs `genpin member add` before it can start with `--join` again. Each call between nodes searches the removed names.

**Test.** `TestCertificateOfARemovedNodeIsRefusedUntilItIsAddedAgain`.
