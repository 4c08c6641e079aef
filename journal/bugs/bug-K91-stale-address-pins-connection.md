# K91: a stale address leaves a connection on the wrong node

**Found by** an independent tester (a model): after addresses had led to other nodes for 2 s, calls got `IDENTITY_MISMATCH` for ever.

**Cause.** The refusal leaves the HTTP/2 connection healthy, so gRPC never dialed again.

**Fix.** The caller closes the socket when a call ends with `IDENTITY_MISMATCH`. Closing it on the server was rejected: it would not work against the first release, and behind a proxy it would end other callers' calls.

**Test.** `TestConnectionToWrongNodeIsReplaced` in `internal/node`.

**Cost.** One new connection for each refused call.
