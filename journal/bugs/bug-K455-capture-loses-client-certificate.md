# K455: capture did not send its TLS client certificate

- **Found by** a developer (a model), while fixing K453. 96146e8 has it too.
- **How it showed.** With `sslcert` and `sslkey`, a TLS proxy that requires a client certificate refused capture with `certificate required`, and nothing was captured.
- **Cause.** pgconn keeps client certificates in a map whose keys are the pointers to the hosts' TLS settings. `replaceHosts` called `Copy`, which clones those settings and rekeys the map, and then put the original pointers back.
- **Fix** (`internal/capture/source_hosts.go`). `replaceHosts` makes a shallow copy, which keeps the pointers and the map.
- **Test.** `TestReplacedHostsKeepTheClientCertificate`, and K453's script with a listener that requires a certificate, on real processes.
- **Cost.** None.
