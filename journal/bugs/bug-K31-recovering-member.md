# K31: a test isolated the leader while a member was recovering

**Found by** CI: `TestIsolatedLeaderNeitherCommitsNorConfirms` failed in 3 of 10 runs.

**Cause.** The test. Two members commit without the third. A member that has not finished its first recovery waits for both others, so no leader followed the isolated one.

**Fix.** The fixture of `internal/replication` waits until every member serves, for all its tests. The test itself shows it.

**Cost.** None.
