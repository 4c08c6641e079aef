# K460: the test pooler could lose a backend's first response

- **Found by** a developer (a model), after `TestPoolerIsCheckedAfterAnUnavailableHost` timed out once at high load. The product is not affected.
- **Cause**, from reading the code; the timeout was not reproduced. `StartPooler` called `Hijack` without the `SyncConn` that pgconn requires. A slow write starts pgconn's background reader, which can stay in a read and consume the next response, so the client waits forever.
- **Fix** (`internal/postgrestest/pooler.go`). `SyncConn` precedes `Hijack`.
- **Test.** The existing pooler tests, with unchanged limits. None forces the race.
- **Cost.** None.
