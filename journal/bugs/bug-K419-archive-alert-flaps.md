# K419: `GenpinArchiveFailing` flapped or stayed silent while other nodes wrote in place of the writer

- **Found by** an independent tester (a model).
- **How it showed.** With a writer that lacked its mount, the alert fired late, resolved during the fault, or never fired.
- **Cause.** Only the node that begins a substitution counts a failure, the nodes take turns, and the rule was evaluated for each node.
- **Fix.** The rule sums over the nodes. Its range is 3 minutes, so that it covers a turn also with a scrape interval of 1 minute.
- **Tests.** `deploy/prometheus/alerts_test.yaml`. The fix was not run against a real Prometheus server.
- **Cost.** The alert has no `instance` label. Failures that last 2 to 3 minutes now raise it too.
