# K1418: after a drop, the repetition of an applied append was refused

**Found by** an independent tester (a model): after `DropFromSchema` of a column, the repetition of a saved append or chunk got `INVALID_ARGUMENT`, and so no receipt.

**Cause.** The outbox validated the events before it looked for a duplicate, which was right only while the schema could only grow.

**Fix.** A failed validation is now a refusal only for what is new in the request. The same holds for a chunk's other checks, such as that of its live stream.

**Cost.** None for a valid request. An invalid one on a stream waits for a read barrier, as other refusals do.

**Test.** `TestRepetitionIsNotValidatedAgainstALaterDrop`, which also has a staged part and a request that is partly new.
