# K430: the postgres engine defers a read of selected feature groups again and again

- **Found by** a developer (a model), while fixing [K429](bug-K429-postgres-lookups-ignore-byte-limit.md).
- **How it showed.** In a test of the engine, a lookup of 17 values of 2 MiB was told to repeat with room for only the first. With room for all, it was still deferred.
  So a read of selected groups took a round for each group above 64 KiB in total, and one above 32 MiB could not finish.
- **Cause.** `required_bytes` ended at the first row that did not fit, and `Results.GetByteLimit` is at most half of a response. The other engines ignore the limit of such a lookup.
- **Fix.** `required_bytes` covers all point reads, and a limit above half of a response is not lowered.
- **Tests.** `TestRequiredBytesSufficeForAllPointReads`, `TestByteLimitAboveHalfOfAResponseIsNotLowered`.
- **Cost.** None.
