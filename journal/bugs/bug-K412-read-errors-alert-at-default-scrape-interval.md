# K412: `GenpinReadErrors` never fired at Prometheus's default scrape interval

- **Found by** an independent tester (a model), with Prometheus.
- **How it showed.** With a `scrape_interval` of 1m, every read failed for 330 s without the alert.
- **Cause.** `rate` needs two samples, and the window was 1m.
- **Fix.** The window is 2m. So is `for`, so that one short burst still does not fire. `docs/monitoring.md` states the longest interval.
- **Test.** `deploy/prometheus/alerts_test.yaml`. In the tester's script it fired after 222 s.
- **Cost.** The alert fires a minute later with frequent scrapes, and bursts that are less than 2 minutes apart now count as one.
