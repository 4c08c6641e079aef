# K32: pipelined backfill chunks failed at an outbox failover

**Found by** repeating the seed of a failed CI run: 2 of 78 runs ended with `SEQUENCE_GAP`, although no sequence number was skipped.

**Cause.** The outbox waits 2 s for a chunk's predecessors. A predecessor could wait that long on a leader that was cut off, because the wait did not end with the leadership.
The Go client took the refusal of its successor as final.

**Fix.** The wait ends when the leader changes. No timeout covers every failover, so the Go client also repeats a refused chunk once its own overlapping calls for earlier chunks have succeeded.
A number that was really skipped is still refused.

**Test.** `TestChunkOutlastsItsDelayedPredecessor`. The earlier end of the wait only saves time, and has no test of its own.

**Not built.** A retryable error from the outbox: a skipped number would then be retried until the deadline.

**Cost.** None.
