# K148: bounded reads succeed briefly after a source is declared

**Found by** an independent tester (a model): for about 100 ms after `OpenStream(follows_source)` returned, `max_staleness` reads succeeded, although they lacked everything of the source.

**Cause.** A bounded read uses what its gateway last confirmed, and `OpenStream` returned before the coordinators and gateways knew of the source.
Also, the coordinators stopped announcing a new source when its first marker reached the head. A gateway that had missed the announcement kept its old staleness until that marker was published.

**Fix.** `OpenStream` calls `AnnounceSources` on every coordinator. Each returns once it has read the declaration, and the leader once every connected gateway has applied a later confirmation (`confirmed_id`).
The announcement lasts until the first marker is published.

**Limit.** The call waits at most 1 s. A gateway that has not learned of the source by then answers as before, with a staleness that reaches back to before the declaration.
That cannot be avoided: a gateway without coordinators must answer bounded reads for `grant_window` (10 s), and cannot know what was declared meanwhile. So `OpenStream` would have to wait for
10 s after its publication, which exceeds the Python client's default timeout of 5 s, and for as long as any shard or the coordinators are down.

**Test.** `TestBoundedReadFailsOnceASourceIsDeclared` in `test/streams`, and `source_announcement_test.go` in `internal/coordinator`. `TestBoundedReadFailsOnceASourceIsDeclaredWithoutCoordinators` shows the limit, and is expected to fail.

**Cost.** In an open cluster, opening a source that has no marker yet takes up to about 250 ms more, and 1 s beside a paused node or an older gateway. Outbox nodes now call the coordinators. One new method and one new field.
