# K67: another cluster at a node's address acknowledges appends

**Found by** an independent tester (a model): without TLS, 3 of 30 runs of `genpin append --config` reported success, and their events were in another cluster.

**Cause.** Only nodes sent the header `genpin-cluster-id`.

**Fix.** Both clients send it with every call and stream, and HTTP callers may. The id comes from an option, from `--config`, or from one `GetEndpoints` call to the first server
that the client uses. Outbox nodes now answer that method too, so a client with outbox addresses still appends without a gateway. A refused call goes to another server, and its
connection is replaced. If every address leads to another cluster, a Go call or producer fails instead of retrying.

**Test.** `TestClientStaysInOneCluster` in `test/operator`; `python/tests/test_identity.py`.

**Cost.** One more round trip before a client's first call, unless it is given the id. A client that is not given it, and first reaches the wrong cluster, stays there.
A client must be restarted to follow its addresses to a cluster with a new id, so the restore tests now open a new one, and check the fencing of the old epoch with a plain call. Clients of the first release send no header.
