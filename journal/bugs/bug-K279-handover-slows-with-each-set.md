# K279: a slow sequencer's hand-over took longer with each outbox set

- **Found by** an independent tester (a model), in the fix of K239.
- **How it showed.** With 170 ms of delay on its links, the leader yielded after 6 s with one set, and after 16 to 18 s with four. Publication stood still meanwhile.
- **Cause.** Six checks must agree, and each probed the peers, the coordinators and every other set in turn.
- **Fix.** The probes of one check run concurrently. With four sets, reads with a `max_staleness` of 5 s succeeded again 5.7 and 6.8 s after the delay began.
- **Test.** `TestCheckOfManyLinksTakesAsLongAsOne`.
- **Cost.** A check now probes the remaining links after it has found a cut one.
