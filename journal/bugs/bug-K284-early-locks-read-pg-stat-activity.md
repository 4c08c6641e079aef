# K284: capture stopped if its user could not read pg_stat_activity

Found by an independent tester (a model). It was an unreleased regression of the fix of K256.

**How it showed.** With `SELECT` on that view revoked, one `TRUNCATE` between a snapshot and its locks stopped capture.

**Cause.** Early locks recognized barriers by their `application_name`.

**Fix.** A barrier holds a shared advisory lock instead. It shows in `pg_locks`, which early locks read anyway. The manual now lists both among the user's default privileges.

**Test.** `TestEarlyLocksNeedNoAccessToTheActivityView`.

**Cost.** One advisory lock for each barrier.
