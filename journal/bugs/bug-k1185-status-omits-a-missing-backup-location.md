# K1185: status did not say that a new cluster waits for its backup location

**Found by** a reader (a model) who deployed three sites from the manual, with a `file://` location whose directory did not exist.
Every node ran and every Raft group had a leader, but `genpin status` said only that the coordinator could not read the head of the outbox.
The manual's advice for that line is to start the outbox nodes or to repair the network.

**Cause.** A new cluster begins only once the sequencer's leader has read and written `backup_url`. That failure went to the leader's log and to callers that append.
Status showed only the archiver's failures, and the archiver does nothing before the first generation.

**Fix.** The history guard keeps its latest failure, and status shows it as `backup location` until the head is past the genesis record.

**Test.** `TestEmptyClusterWaitsForTheBackupLocation` in `internal/outbox`.
