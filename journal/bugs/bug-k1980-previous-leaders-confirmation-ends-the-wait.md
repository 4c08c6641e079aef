# K1980: the previous leader's confirmation ended the wait for a gateway

**Found by** a tester (a model), as a gap in the fix of [K1930](bug-k1930-closed-relay-ends-the-wait-for-a-gateway.md). `d64f3d93` has it too.

**How it showed.** A gateway's link to one follower was slow, and that follower was elected. `OpenStream(follows_source)` returned after 0.35 s, and the gateway answered `max_staleness` reads without the source for 1.5 s, or for its whole grant if it was then cut off.

**Cause.** The leader's bound has only the ids that it has received. Requests in transit named a higher `confirmed_id`, which the previous leader had confirmed before the declaration.

**Fix.** A request names the term of that confirmation, and a leader counts only its own.
Reading showed a second case: delayed answers of the previous leader could replace a confirmation of the new one, and with it the sources. A gateway now ignores a lower term in the rounds that were already in flight. Later rounds may confirm one, which only a rollback causes.

**Limit.** A gateway of `d64f3d93` sends no term, so the bug remains at it until it is upgraded.

**Cost.** About 5 bytes in each request, which was not timed.

**Tests.** `TestAnnouncementIgnoresTheConfirmationsOfAnEarlierLeader` and `TestDelayedAnswersOfAnEarlierLeaderConfirmNothing`.
