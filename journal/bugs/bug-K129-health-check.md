# K129: an empty replica is healthy, and HEAD /healthz needs a token

**Found by** an independent tester (a model): a replica that found no peer or backup answered `/healthz` with 200 at generation 0. With TLS, `HEAD /healthz` got 401.

**Cause.** An empty shard counted as readable. The table of scopes listed only `GET`, although its routes also serve `HEAD`.

**Fix.** A shard is healthy only with a generation, and `HEAD` has the scope of `GET`.

**Test.** `TestEmptyReplicaThatCannotRestoreFailsItsHealthCheck` in `internal/store`; the `HEAD` route in `internal/node/security_test.go`.

**Cost.** The hosts of a new cluster pass their check only once the outbox has delivered the first generation. Status still calls the empty replica serving, at generation 0.
