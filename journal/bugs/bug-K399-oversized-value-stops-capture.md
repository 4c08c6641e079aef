# K399: a `bytea` above 512 MiB in an unmapped column stopped capture permanently

Found by an independent tester (a model).

**How it showed.** Capture logged `invalid memory alloc request size` at every attempt, also after the row was deleted, and the slot kept all WAL. No answer was wrong.

**Cause.** pgoutput prints every published column, and the text of this value exceeds PostgreSQL's allocation limit of 1 GB. The error has the code XX000, which was not among those of undecodable WAL.

**Fix.** Every internal error (class XX) in the replication stream causes a copy of all tables with a new slot. A copy does not read unmapped columns. The code is matched instead of the text, because any other internal error at one record would block the slot likewise.

**Test.** `TestUnmappedValueAboveTheAllocationLimitCausesACopy`, with a `varbit` of 4 bytes that gives the same error.

**Cost.** Each change that sends such a value causes a copy of all tables, and so does an internal error that would not have repeated.
