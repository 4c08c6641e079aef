# K310: a store disk of 2.5 times the data fills after an initial load (open)

- **Found by** an independent tester (a model), who tested the spooling of slow transfers.
- **How it shows.** A host of 4 shards, with 80 MiB of data and history on a disk of 200 MiB, got a load and then overwrites of about the data's size within the first `checkpoint.interval`.
  Two shards got a checkpoint, and the others `ENOSPC` at each retry. The log was never trimmed, and publication stopped with `disk full`. On a larger disk the peak was 224 MiB.
  The sizing table gave 2.1 × (data + history), plus 1.25 × one shard. The bug predates spooling.
- **Cause.** `isCheckpointDue` in `internal/store/local/checkpointer.go` waits until the log exceeds the data by a threshold, which is 0.7 to 1 × the data up to 1 GiB. The log stays until every shard has a checkpoint, so the peak is 2.7 to 3 × the data.
  From the code, and not measured: above 2 GiB it is 2.35 to 2.5 ×.
- **No fix was tried**, for lack of time.
- **To try.** Start the checkpoints when the free space nears what a round of them needs. The sizing table now gives 3 ×, which does not help a disk that was sized by the old formula.
- **Test.** `test/knownissues/K310_store_disk_peak_after_initial_load.py` is the expected failure. It needs no mount: it compares the peak size of the data directory with the old formula, and does not fill a disk. Its control leaves out the overwrites.
