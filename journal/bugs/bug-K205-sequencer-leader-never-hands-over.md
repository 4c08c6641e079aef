# K205: the sequencer's leader never hands over for a cut link

**Found by** an independent tester (a model). Cut from the coordinators, the leader failed every `max_staleness` read and held up large commits. Cut from set 1, it stopped all appends.

**Cause.** Only the callers became [impaired](../leadership-handover.md), and all of them alike, so no leadership moved.

**Fix** (`internal/outbox/isolation_monitor.go`). Each node of set 0 probes the coordinators and each other set twice a second. If a whole group is silent, it has its peers probe that group (`ProbeNodes`).
It is impaired once a peer has succeeded in two checks in a row. A peer of an earlier release lacks the call, and so gives no evidence.

**Test.** `TestSequencerLeaderThatIsCutFromItsCallersHandsOver`.

**Not chosen.** Impairment without asking the peers needs no new call. But an outage of the coordinators would then impair all members, and a leader with a full disk would have no successor.

**Cost.** Two health checks a second from each node of set 0 to each of those nodes. The handover takes about 2 s.
