# K1121: a loop that started during a failover failed bounded reads

**Found** [on real machines](../results-sites.md#the-second-run-at-b0494296), in the loss of the leaders' site.

**How it showed.** 22 reads got `STALENESS_EXCEEDED` with an unknown staleness, while the others waited for the failover.

**Cause.** The lost site's clients made the next site's gateways start a second loop. A read waits while the last known freshness is recent, but a new loop knows none, and a new leader confirms none before it has read the outbox's head.

**Fix.** Without any freshness, the wait counts from the loop's first confirmation.

**Test.** `TestBoundedReadWaitsForAFailoverDuringWhichItsLoopHasStarted`.
