# K302: a contended copy stopped if capture's user could not take advisory locks

Found by an independent tester (a model). It was an unreleased regression of b994451.

**How it showed.** After a `TRUNCATE` between a snapshot and its locks, capture stopped with "permission denied for function", also after the contention had ended.

**Cause.** Every later attempt began a barrier, which needs `pg_advisory_xact_lock_shared`.

**Fix.** Without that privilege, capture logs a warning and takes the snapshot without early locks.

**Test.** `TestContendedCopyNeedsNoAdvisoryLock`.

**Cost.** For such a user, a copy is retried until no rewrite falls between its snapshot and its locks.
