# K100: an unreadable sector stops a store replica at every start

**Found by** an independent tester (a model): with `EIO` injected into the reads of its checkpoint, a replica exited at every start, although its sibling was intact.

**Cause.** Only checksum and format errors counted as corruption.

**Fix.** A read of a checkpoint or of the commit log that fails with `EIO` counts as corruption, so the shard restores from a peer or a backup. Other errors, `EIO` from a write among them, still end the process.

**Test.** `TestUnreadableFileIsCorruption` in `internal/store/local`.

**Cost.** A transient `EIO` during a start costs a restore.
