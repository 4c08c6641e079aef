# K148: bounded reads succeed briefly after a source is declared

**Found by** an independent tester (a model): for about 100 ms after `OpenStream(follows_source)` returned, `max_staleness` reads succeeded, although the manual said that they fail from the declaration on.

**Cause.** A bounded read uses what its gateway last confirmed. The staleness that it reports reaches back before the declaration, as it does before any append that it lacks.

**Fix.** The behavior is unchanged; the manual's sentence, which was never released, now says so. To make the old sentence true, either every bounded read needs a confirmation, which ends their independence of a failover, or `OpenStream` must wait for `grant_window` after its generation is published, which never happens during an initial load or a stall.

**Test.** `TestBoundedReadFailsOnceASourceIsDeclared`, which is expected to fail.

**Cost.** None.
