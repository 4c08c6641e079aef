# K305: a stalled `ListItems` client could fill a replica's disk

- **Found by** an independent tester (a model), as a regression of K295. Checkpoints failed for lack of space, and publication stopped until the client cancelled.
- **Cause.** The snapshot expired after 30 s, but only `Close` released its spool file, and the sender was blocked before that.
- **Fix.** The file is closed when the snapshot expires.
- **Test.** `TestExpiredSnapshotClosesItsSpoolFile`.
- **Cost.** None.
