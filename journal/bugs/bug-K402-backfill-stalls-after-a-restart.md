# K402: a backfill stalls after a restart of the cluster

- **Found by** an independent tester (a model), who killed all nodes while chunks awaited their cut, and started the outbox first.
- **How it showed.** The cluster served and was idle, but admitted no chunk of 20,000 events for 76 s. Any append ended the stall.
- **Cause.** A draft records its chunks in the pacer and the history limiter. One that the head check refused, or whose commit failed, left admissions to a generation that did not exist. The watermark could not complete them, so only the guaranteed 250 events per second applied.
- **Fix.** Each draft of `cutOnce` first discards the admissions to its own generation and later ones.
- **Tests.** `TestChunkOfAnUncommittedDraftIsAdmittedAfterTheHeadCheck`, `TestDiscardedAdmissionsUseNoHistoryBudget`.
- **Cost.** None. The last discarded draft still counts once towards `backfill_events_per_second`: 0.1 s for 20,000 events at the default.
