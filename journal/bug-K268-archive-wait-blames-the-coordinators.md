# K268: errors during the wait for the archive blame the coordinators

- **Found by** an independent tester (a model), as a lead.
- **How it showed.** For 10 s after a restart with a silent S3 endpoint, appends said that the outbox "waits for the coordinators", and reads that "no majority of the coordinators confirmed".
- **Cause.** The outbox's message named one of the two parts of the head check, and a coordinator had no blocker for an unchecked head.
- **Fix.** Both name the stores and `backup_url`, and the sequencer's leader logs the timeout. They do not say which part is pending, which only that leader knows.
- **Tests.** `TestUncheckedHeadNeitherResumesTheGroupNorBoundsStaleness`, and the assertion on the message in `internal/outbox/failover_test.go`.
- **Cost.** None.
- **Still open.** A gateway watches the leader only after its first confirmation. One that has restarted too gets no blocker, and its reads keep the old message, although `genpin status` names the cause. `test/knownissues/K268_new_gateway_names_no_blocker.py` shows it.
