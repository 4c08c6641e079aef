# K268: errors during the wait for the archive blame the coordinators

- **Found by** an independent tester (a model), as a lead.
- **How it showed.** For 10 s after a restart with a silent S3 endpoint, appends said that the outbox "waits for the coordinators", and reads that "no majority of the coordinators confirmed".
- **Cause.** The outbox's message named one of the two parts of the head check, and a coordinator had no blocker for an unchecked head. A gateway that had restarted too watched no leader before its first confirmation, so it got no blocker at all. Nor did a running one if another member was elected, as a second tester (a model) found.
- **Fix.** Both name the stores and `backup_url`, and the sequencer's leader logs the timeout. They do not say which part is pending, which only that leader knows. While it has no updates from a confirmed leader, a gateway watches every coordinator and takes only the blocker from a leader. Route discovery applies a remembered publication once, because each repetition erased that blocker.
- **Tests.** `TestUncheckedHeadNeitherResumesTheGroupNorBoundsStaleness`, `TestRestartedGatewayNamesTheBlockerOfRestartedCoordinators`, `TestRunningGatewayNamesTheBlockerOfAnotherLeader`, `TestRememberedPublicationIsAppliedOnce`, and the assertion on the message in `internal/outbox/failover_test.go`.
- **Cost.** Up to ten calls a second to each coordinator, from a gateway without such updates.
