# K275: clients keep old outbox addresses

- **Found by** an independent tester (a model).
- **How it showed.** Every outbox node moved to a new address, and the gateway kept its own. A running capture saved nothing for 90 s and did not exit, and a running Python client got `UNAVAILABLE`. A new client worked.
- **Cause.** The Go and Python clients kept the first response of `GetEndpoints` for their lifetime.
- **Fix.** A failed attempt, or in Python also a late one, starts `GetEndpoints` concurrently with the retries. The response replaces the endpoints of the existing pool, so open producers and calls in progress use them. Attempts are counted as before, and the call carries the client's cluster id. If all addresses belong to another cluster, the Go client waits for one refresh before it gives up.
- **Limits.** Gateway addresses and `Options.Outbox` are the caller's, and stay fixed. If a node of the same cluster with another role takes an old address, a call or Go producer that reaches it fails with `UNIMPLEMENTED`, and starts the refresh for later ones.
- **Tests.** `client/outbox_discovery_test.go` and `python/tests/test_discovery.py`.
- **Cost.** At most one refresh a second for each client whose attempts fail. A Go client of a replaced cluster gets `IDENTITY_MISMATCH` up to 1 s later, or up to 6 s if no gateway answers. No format changes.
