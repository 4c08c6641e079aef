# K436: a refused capture fenced the running one for a filter that did not affect it

Found by an independent tester (a model). A regression of the fix of K396, in no release. Fixed.

**How it showed.** During an initial copy of `t`, a second instance started with a mapping that added `u`, whose partition had a row filter. It was refused, but it also fenced the first, and dropped its slot and staged copy.
The tester also saw in the code that an instance on a physical clone with such a filter would fence the running one, before the check of the slot's owner.

**Cause.** `needsInvalidation` was true for any resume position, which did not identify its tables, and for any server with the saved database's identifier.

**Fix.** The resume position lists the OIDs of its tables. A refused instance opens the stream only if the checkpoint or the staged copy has a filtered table, and its server has a slot that passes `checkSlotOwner`. Without one, no change is replayed from that server.

**Test.** `TestPartitionFilterOfAnotherTableKeepsTheStagedCopy`, `TestPartitionFilterOnACloneDoesNotFenceTheRunningCapture`.

**Cost.** The resume position has the new JSON field `table_oids`, of up to 11 bytes for each table, which earlier releases ignore. A copy that an earlier release has staged lacks it, and so is still discarded for any partition filter.
A clone that has a copy of the slot passes the check, as it does without a filter.
