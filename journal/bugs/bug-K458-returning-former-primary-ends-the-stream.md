# K458: capture left the new primary when the former one returned to DNS

- **Found by** an independent tester (a model). A regression of the fix of K442; no release has it.
- **How it showed.** After a failover the host name had only the new primary's address. When the former primary's address returned, capture logged that the source had restarted, and waited while both ran. Staleness stayed true.
- **Cause.** `resolveHosts` kept a name with one address, so the name identified the selected server. The comparison looked it up again and reached the other server.
- **Fix** (`internal/capture/source_hosts.go`). A name that has had several servers is always replaced by its addresses, which keep the name's TLS settings.
- **Test.** `TestServerBehindTheRemainingAddressIsIdentifiedByThatAddress`, and the tester's script on real processes.
- **Cost.** In a list of several hosts too, the selection stays provisional, with a comparison each second, while such a name is down to one server.
