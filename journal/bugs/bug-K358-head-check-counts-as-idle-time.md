# K358: the wait for the head check expired staged transactions

- **Found by** an independent tester (a model), on real processes. It is the rest of [K332](bug-K332-outage-counts-as-idle-time.md).
- **How it showed.** The outbox and the coordinators were killed, and the coordinators returned 634 s after the outbox. 7 of 12 clients that had repeated their next part throughout got `STREAM_FENCED`, and their acknowledged parts were gone.
- **Cause.** The sample of an outage used `contactTime`, which comes from a read that does not wait for the head check. So the partitions seemed to accept appends while `startTerm` refused every request.
- **Fix** (`checkOutbox` in `internal/outbox/maintenance.go`). The sample makes the same `syncHead` call as `startTerm`, and also counts the wait for the archive's listing. Nothing expires after a sample that fails, because the expiry would wait for the end of the outage and then use an outdated time.
- **Test.** `TestOutageIsNoIdleTime`. Its case `transaction in set 0 before the head check` fails without the fix.
- **Cost.** One read of the head on each node every 37.5 s. A stream that passes its 7 days during an outage expires after the outage.
