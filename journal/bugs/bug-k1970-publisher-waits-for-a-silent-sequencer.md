# K1970: the publisher waited for a silent sequencer after its successor was known

**Found** by CI. `TestPostgresFeatureStore`, seed 4293294942, paused the sequencer's leader, and 7 reads with a `max_staleness` of 1 s failed at 1.005 s. The election took 754 ms, and publication resumed 313 ms later.
The same seed passed here, with 326 and 313 ms.

**Cause of the 313 ms.** A coordinator had two clients of the sequencer, each with its own record of the leader. The one that reads the head gave up the paused node during the election. The publisher's was idle meanwhile,
so it sent the new leader's first cut to the paused node, and waited for another `headTimeout`.

**Fix.** A coordinator has one client. On real processes, with 30 pauses in each run:

| Highest staleness | Median | Above 550 ms | Worst |
|---|--:|--:|--:|
| Before | 645 ms | 29 | 768 ms |
| After | 371 ms | 1 | 595 ms |

The rest is probably a successor that cuts before the read of the head has timed out. Cancelling the publisher's call at that timeout would remove it, but was not built.

**The slow election** is not explained. I suspected a split vote, and paused a leader about 240 more times, at a load average of 40 to 100. No election took over 450 ms. In the slowest, all six groups elected within 7 ms of each other,
and the staleness reached 1.4 s, which looks like a stall of the shared disk. In CI two other clusters were writing to that disk. So the three runs of the schedule `random` now run alone, after a `sync`. Their limits and seeds are unchanged.

**Cost.** None for reads. CI takes about a minute longer.

**Test.** `TestPublicationWaitsOnlyOnceForASilentSequencer` measures from the first receipt to its visibility: a median of 9 ms, and over 200 without the fix. A first version compared the staleness, and passed without the fix,
because a read of an unchanged head renews it.
