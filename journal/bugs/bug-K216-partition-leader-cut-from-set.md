# K216: a node that is cut from a serving set refuses appends

**Found by** an independent tester (a model). With three sets, the leader of a partition of set 2 could not reach set 1, and refused every append although its peers could.
A round trip of 300 ms from set 0 to set 1 also stopped set 0's appends.

**Cause.** The monitor of K133 took its own node's view for the state of the set, and discarded every answer that took more than 250 ms, whether from distance or from overload.

**Fix** (`internal/outbox/set_monitor.go`). A check lasts up to 1 s. After 100 ms it also calls the set's other nodes, and has the nodes of set 0 check the set (`WaitForSet`), since a set serves only while it reaches set 0.
A success counts for 2 s from the start of the check, so appends beside a lost set stop no later than before.

**Not chosen.** Handing the partition over does not help if the whole set is cut from the other one.

**Tests.** `TestNodeThatIsCutFromAServingSetAcceptsAppends` and `TestSetThatAnswersSlowlyDoesNotStopAppends` in `internal/outbox`.

**Cost.** One internal method, which a node of an earlier release lacks, so it gives no evidence. Up to six calls for each check while the first node of a set does not answer.
