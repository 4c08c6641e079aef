# K961: a gateway found no member once all were replaced

**Found** on real processes: every outbox node and coordinator was replaced, and the cluster restarted with its first file.

**How it showed.** The gateway served no read, logged nothing, and its `genpin status` listed the removed members as unreachable. A store host with an empty disk never caught up.

**Cause.** Neither has stored views, and both asked only the members of their file. The other hosts of that file knew the successors.

**Fix.** While such a process has only the file's views and no coordinator answers, it asks one random host a second. An outbox node or coordinator does not, because it may be founding a new cluster beside a host with an old disk.

**Test.** `TestNodesWithoutStoredViewsFindTheMembersAfterAllWereReplaced`.
