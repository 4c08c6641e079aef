# K391: no alert fired for a Raft member that stayed recovering

- **Found by** a developer (a model), from a lead, and confirmed with `promtool`.
- **How it showed.** A member with a foreign disk waits for an operator. It answers scrapes and its group has a leader, so no rule fired, although one more failure would stop the group.
- **Cause.** No rule used `genpin_coordinator_is_recovering`, and an outbox node had no such metric.
- **Fix.** `genpin_outbox_is_recovering`, and the alert `GenpinMemberRecovering` after 5 minutes.
- **Tests.** `deploy/prometheus/alerts_test.yaml` and `TestMetricShowsARecoveringMember`.
- **Cost.** One series for each group of a node. The alert also fires for a copy of a log that takes over 5 minutes.
