# Limits of a token

**Problem.** Any producer could delete or fence another's stream, and revoking a token took a restart of every gateway and outbox node.

| Question | Choice | Rejected |
|---|---|---|
| Where to check | A wrapper of `AppendService` that implements each method itself, and one call after a read is decoded | gRPC interceptors: HTTP, direct streams and the encoded reads all bypass them |
| Calls in progress | A call keeps a pointer to its token's current rights, and checks each request | Cancelling calls: clients keep streams for days, and a changed limit would reconnect them all |
| Noticing a change | Read the file every second, and apply what two reads agree on | inotify misses the symbolic links of mounted secrets. One read could apply an entry whose limits are not written yet |
| A read of all groups by a limited token | Refused | Returning only its groups would make an answer depend on the caller |
| An empty limit | An error | YAML decodes it like an absent one, which permits everything. `owner:` of a mapping had that bug (K690) |
| Rates | For each node, with debt, so that a request of any size passes | A cluster-wide rate needs coordination on the read path |

A followed stream fails the reads of its write set when it lags, and an undeclared set is all data. So a limited token must declare one within its groups.
