# K332: an outage of the outbox expires staged transactions and backfills

- **Found by** an independent tester (a model), as a lead from the code.
- **How it showed.** On real processes, a client staged a part in set 0, and repeated the next one each second while set 1 was down for 11 minutes. It then got `STREAM_FENCED`, and the acknowledged part was gone.
  A backfill, and a transaction in set 1 while set 0 was down, expired in the same way with shortened timeouts.
- **Cause.** Only a new entry counted as activity, and a request that is refused or repeated adds none.
- **Fix** (`internal/outbox/outage_detector.go`). Each check for idle state also samples whether the partition has a leader, the sequencer and the other sets, no halt, and a cut for its earlier entries. The idle time begins again at a sample that fails.
  A full disk is no outage, because only the expiry of an abandoned transaction may be able to free it. The 7 days of a stream are unchanged.
- **Test.** `TestOutageIsNoIdleTime`, `TestEntryWithoutACutIsAnOutage`.
- **Cost.** An abandoned transaction or backfill stays for one whole timeout after an outage. An outage between two samples, which are 37.5 s apart, still counts as idle time.
