# K411: the alerts for a missing leader did not fire while every member was down

- **Found by** an independent tester (a model), with Prometheus.
- **How it showed.** With all coordinators, or all outbox nodes, down, `GenpinNoCoordinatorLeader` and `GenpinNoOutboxLeader` stayed off.
- **Cause.** `max(...) == 0` is empty without a series.
- **Fix.** Each also fires if its series is absent and some node is down. The second condition keeps it off before a new Prometheus has scraped the members.
- **Test.** `deploy/prometheus/alerts_test.yaml`. In the tester's script, each fired within 30 s.
- **Cost.** None. The rule cannot know the groups of a further outbox set that is entirely down; that case is left to `GenpinAppendsRefused`.
