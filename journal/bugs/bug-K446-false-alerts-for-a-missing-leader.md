# K446: a change of leader raised a critical alert at a scrape interval of 1m

- **Found by** an independent tester (a model), with real Prometheus.
- **How it showed.** A restart of the outbox's leader fired `GenpinNoOutboxLeader` for 4 to 34 s in 4 of 5 runs, while appends succeeded.
- **Cause.** If the former leader is scraped before its successor, all samples are 0 for up to one interval, which exceeded the rules' `for: 15s`.
- **Fix.** Both rules wait 70 s.
- **Test.** The handover case in `alerts_test.yaml`. The case with every member down checks the exact times; an independent tester (a model) showed that a first version had disabled two of its checks.
- **Cost.** The alerts fire 55 s later.
