# K252: a resumed copy never locked its tables early

An independent tester (a model) suspected it from the code, and the test below confirmed it.

**How it showed.** After a resumed copy had yielded to a transaction that locked two tables in the opposite order, the next attempt locked them the same way. Beside a job that does so in a loop, it could repeat without end.

**Cause.** Only a new copy passed its contended leaves to `takeSnapshot`.

**Fix.** A resumed copy does so too.

**Test.** `TestResumedCopyLocksEarlyAfterADeadlock`.

**Cost.** That of K225's early locks, now also for a resumed copy.
