# K404: with one outbox set, a healthy replica was named while the hosts could not reach the outbox

- **Found by** an independent tester (a model).
- **How it showed.** The store hosts were cut off from the only set, and the coordinators were not. Errors, `publication_blocker` and the status said `feature-0-0 is still applying`.
- **Cause.** The fix of K80 reported a set only if another had delivered more. That never holds with one set, or with all sets cut.
- **Fix.** A follower also reports a set whose queue was empty and did not advance for 3 ticks while the directive's head was higher. Each delivery resets the count, so generations in flight do not count.
  The report ends when the follower takes a generation, before any delay in applying it.
- **Tests.** `TestOnlySetIsAwaitedOnceItsDeliveryIsOverdue` in `internal/store/host`, `TestHostWithoutDeliveriesReportsTheOutboxUntilItApplies` in `internal/store`. The tester's script passes.
  On real processes under load, a graph host that was paused for 83% or 99% of the time was named, and none of 1,400 reads named the outbox.
- **Cost.** The cut now raises `GenpinStale` without `GenpinPublicationBlocked`, like other faults of the outbox. For about its first 0.4 s, a replica is still named, as it is while a slow link keeps delivering generations.
