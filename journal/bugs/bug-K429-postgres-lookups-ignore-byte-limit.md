# K429: the postgres engine fetches values above a lookup's byte limit

- **Found by** an independent tester (a model), from the code, and confirmed by a developer (a model).
- **How it showed.** 256 lookups of a 2 MiB value, each with a `byte_limit` of 64 KiB, made the host allocate 550 MB for a response without rows.
- **Cause.** The host applied the limit only to rows that it had fetched. Scans had the same mistake.
- **Fix.** The queries return only the length of a value that ends above the limit, and a scan stops there. The gateway already bounds the sum of a batch's limits.
- **Test.** `TestLookupFetchesNoValuesAboveItsByteLimit`.
- **Cost.** On a busy machine, the median of a lone point read rose from 0.12 to 0.17 ms, and that of 64 scans from 10.7 to 11.7 ms. That of 64 point reads did not change.
