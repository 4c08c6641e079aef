# K221: two damaged members discard their logs at once

- **Found by** a review (a model), and reproduced on the members' state machines.
- **How it showed.** Each was told that the other serves, and both began a repair. The group then had lost a majority of its logs, and waited for an operator.
- **Cause.** Only different waits kept the probes apart, and two probes that began at different times could end together. A late response also counted for the next probe.
- **Fix** (`internal/replication/repair_probe.go`). A member that is probing tells higher ids that it does not serve, and gives up its probe when a lower id asks. Each probe has a nonce.
- **Test.** `TestOnlyOneOfTwoDamagedMembersBeginsARepair`, `TestResponseToAnEarlierProbeAllowsNoRepair`.
- **Cost.** A repair needs all peers to answer within 1 s. The messages are unchanged. A member of an older release does not follow the rule.
