# K242: a repair begins a second after a peer has failed

- **Found by** an independent tester (a model) in a run with faults.
- **How it showed.** The scrub discarded a damaged log on responses that were 1 s old, or as old as a pause of its process. If a peer had failed meanwhile, a group of 3 had no majority until it returned.
- **Cause.** `probePeers` slept for its whole timeout before it looked at the responses.
- **Fix** (`internal/replication/scrub.go`). It decides within one tick (25 ms) of the last response, and never after its timeout. The rule of [K221](bug-K221-two-members-repair-at-once.md) does not depend on the wait.
- **Test.** `TestRepairProbeEndsWithTheLastResponse`, `TestRepairProbeFailsAfterItsTimeout`.
- **Cost and limits.** No cost. A peer that fails between its response and the end of the repair still has that effect, which no probe can exclude.
