# K450: the postgres engine deferred selected groups of 32 MiB without end

- **Found by** an independent tester (a model). A remainder of [K430](bug-K430-postgres-defers-point-reads-without-end.md).
- **How it showed.** A read of selected groups that total 32 MiB, or a few bytes less, reached its deadline after about 200 rounds.
- **Cause.** Only a limit above 32 MiB was kept, but `Results.GetByteLimit` lowered the others to 32 MiB less the response's header.
- **Fix.** `GetByteLimit` does not lower the limit of a lookup with several point reads, for any engine. The gateway bounds the sum of a batch's limits.
- **Tests.** `TestByteLimitAboveHalfOfAResponseIsNotLowered`, `TestPointReadsAboveByteLimitAreDeferredOnce`.
- **Cost.** None.
