# K389: a pause of the outbox expired staged transactions

- **Found by** a developer (a model), from a lead. It is a case that [K332](bug-K332-outage-counts-as-idle-time.md) left.
- **How it showed.** On real processes, 12 streams staged a part, and all three outbox nodes were stopped with `SIGSTOP` for 620 s.
  The next part, sent 1 s after `SIGCONT`, got `STREAM_FENCED` for 24 of 24 streams in two runs. With the fix, all 24 were acknowledged.
- **Cause.** An outage was known only from a sample that failed. A paused process takes no sample, and its monotonic clock goes on.
- **Fix** (`internal/outbox/outage_detector.go`). A gap of over two intervals between samples counts as an outage, also for backfills.
  Idle time is measured up to the sample, so a pause between the sample and the expiry does not count either.
- **Test.** `TestPauseOfTheProcessIsAnOutage`.
- **Cost.** An abandoned transaction or backfill stays for one whole timeout after such a pause. A pause below 76 s may still count as idle time.
