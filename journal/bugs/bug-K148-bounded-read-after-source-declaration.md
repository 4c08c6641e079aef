# K148: bounded reads succeed briefly after a source is declared

**Found by** an independent tester (a model): for about 100 ms after `OpenStream(follows_source)` returned, `max_staleness` reads succeeded, although they lacked everything of the source.

**Cause.** A bounded read uses what its gateway last confirmed, and `OpenStream` returned before the coordinators and gateways knew of the source.
Also, the coordinators stopped announcing a new source when its first marker reached the head. A gateway that had missed the announcement kept its old staleness until that marker was published.
A gateway without coordinators did the same for up to `grant_window`, and so did a new leader with the staleness that it had learned as a follower.

**Fix.** `OpenStream` succeeds only after the coordinator leader has answered `AnnounceSources`. The leader answers once it has read the declaration, each gateway has applied a later confirmation (`confirmed_id`)
or has had none for `grant_window`, and a read barrier shows that it still leads. A new leader confirms no staleness before its own read of the head; a running gateway keeps the earlier one meanwhile.
The announcement lasts until the first marker is published. An attempt fails after 1 s, and the leader's wait continues across attempts.

**Tried first.** Returning after at most 1 s, which left the wrong answer on a cut gateway. Telling the gateways directly was not built: it misses one that is also cut from the outbox.

**Limits.** Beside a coordinator or gateway of an earlier release, the call waits only 1 s or 0.5 s for it. The leader cannot wait for a gateway that its cluster file lacks and that has never reached it,
which matters only within `grant_window` of its election.

**Tests.** `TestBoundedReadFailsOnceASourceIsDeclared`, `TestBoundedReadFailsOnACutGatewayOnceASourceIsDeclared`, `TestSourceIsNotOpenedWithoutCoordinators` and `TestLeaderThatMissedADeclarationConfirmsNoStaleness` in `test/streams`,
and `source_announcement_test.go` in `internal/coordinator`.

**Cost.** Availability: in an open cluster, opening a source that has no marker yet needs a majority of the coordinators. It takes about 250 ms more, and up to `grant_window` (10 s) beside a gateway that is cut off or has just stopped.
That exceeds the Python client's default timeout of 5 s, so such a call must be repeated. A gateway that starts after a coordinator failover during an outage of the outbox knows no staleness until the outbox is back. One new method and two new fields.
