# K456: a read of selected groups above 32 MiB can fail behind other large reads (open)

- **Found by** an independent tester (a model), once, on the postgres engine. The other engines share the code.
- **How it showed.** One of 29 reads of 40 MB, beside reads of 30 MB, failed with `OVERLOADED`, "the results of the batch exceed 67108864 bytes".
- **Cause.** A gateway closes a batch after the lookup that brings the sum of its limits to 32 MiB, so the last lookup may not fit in the response.
- **Fix.** None was tried. The gateway could close the batch before such a lookup. The error is retryable, and only the large read gets it.
- **Test.** `TestLargeLookupAtTheEndOfABatchDoesNotFail`, an expected failure.
