# K456: a read of selected groups above 32 MiB can fail behind other large reads

- **Found by** an independent tester (a model), once, on the postgres engine. The other engines share the code.
- **How it showed.** One of 29 reads of 40 MB, beside reads of 30 MB, failed with `OVERLOADED`, "the results of the batch exceed 67108864 bytes".
- **Cause.** A gateway closed a batch after the lookup that brings the sum of its limits to 32 MiB, so the last lookup may not fit in the response.
- **Fix.** A lookup that would take its batch past 32 MiB begins a new one.
- **Test.** `TestLookupThatCouldOverflowTheResponseBeginsANewBatch`.
