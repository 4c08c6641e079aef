# K150: capture took the expiry of its staged transaction for a successor

Found by an independent tester (a model).

**How it showed.** After 10 minutes away during a copy, capture exited and blamed another capture.

**Cause.** The outbox discards idle parts by starting a new epoch, and capture took every `STREAM_FENCED` as final.

**Fix.** The expiry keeps the id of the last `OpenStream`. A fenced capture repeats that request with its old `expected_epoch`. It gets the current epoch if nobody has opened the stream since, and is refused otherwise, so it fences no successor.

**Test.** `TestOnlyTheLastOpenRequestGetsTheEpochAfterAnExpiry`, `TestWriterIsReopenedAfterAnExpiryAndNotAfterASuccessor`. A node's timeout cannot be shortened, so only the reproduction, of 12 minutes, runs both together.

**Cost.** None.
