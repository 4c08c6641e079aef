# K172: each restart acknowledges more appends beside a lost set

**Found by** an independent tester (a model): every restart of set 0 accepted another 15 s of appends that the restore discarded.

**Cause.** The monitor of K133 began by trusting the other sets. Unreleased code.

**Fix.** It begins by refusing, and checks without a pause until it has seen them.

**Test.** `TestAppendsStopWhileAnotherSetIsLost` in `internal/outbox`.

**Cost.** A starting node of a cluster with several sets accepts events only after one health check of each other set.
