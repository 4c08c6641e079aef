# K453: capture accepted the second of two transaction poolers behind one TLS address

- **Found by** an independent tester (a model). 96146e8 has it too.
- **How it showed.** One listener selected the pool by the TLS server name (SNI). Capture refused the first host, accepted the second, and sent its `search_path` to a pooled backend.
- **Cause.** The probe pinned the address but kept the list of hosts, so it sent the first host's name and reached the first pool. Further connections, which skip the probe, did the same.
- **Fix** (`internal/capture/server_name.go`). The probe uses only the hosts that send the checked connection's name, and further connections try those first.
- **Test.** `TestHostsAreMatchedByTheSentServerName`, and the tester's script on real processes.
- **Cost.** None.
