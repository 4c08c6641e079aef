# K435: capture accepted a transaction pooler behind the second Unix socket of a list

- **Found by** an independent tester (a model). 96146e8 has it too.
- **How it showed.** With two transaction poolers on Unix sockets, capture refused the first and accepted the second. Other clients of that pool got capture's `search_path`.
- **Cause.** `newProbeConfig` pinned only TCP hosts, so the probe connected to the first socket and never competed for the backend. The same held for a list with both kinds of host.
- **Fix** (`internal/capture/pooler.go`). The probe skips every other address if either is a Unix socket. Redirecting the dial would have reached a TCP host without TLS.
- **Test.** `TestPoolerProbeDialsOnlyTheCheckedAddress`, and the tester's script on real processes.
- **Cost.** None.
