# K396: a row filter on a partition lost changes once it was removed

**Ended by [a new design](../capture-without-copies.md).** The rest of this entry describes the one before it.

Found by an independent tester (a model). Partly fixed.

**How it showed.** After `ALTER PUBLICATION genpin ADD TABLE t_1 WHERE (id > 10)` for a partition, capture stopped and asked to remove the filter. After `SET TABLE t` it continued without a copy, and served the filtered rows' old values as fresh.

**Cause.** pgoutput applies a partition's own filter. The partition's entry in the publication is 0 before and after, so the table's version equaled the saved one.

**Fix.** When capture sees a filter or column list on a partition, it discards an interrupted copy and sets the table's publication hash in the checkpoint to 0, which causes a copy, also in earlier releases.
A capture that is refused at its start does so too. It opens the stream only if that is not yet recorded, so it does not fence a running capture that has stopped for the same filter.
K436 to K438 correct this fix.

**Test.** `test/capture/partition_filter_test.go`.

**Cost.** One copy of the table after such a filter. The checkpoint's format and all hashes are unchanged.

## Still open

A filter that comes and goes while capture does not read the catalog: while it is down or cannot use the server, during a copy, or between two probes. `TestUnobservedPartitionFilterCausesACopy` is the expected failure.
From the code, the same holds while the filtered table itself has another name, because the checkpoint identifies tables by name.
An independent tester (a model) then showed five more such intervals on `60e6854`, for which no fix was tried: a lock on another mapped table, an outage of the outbox, an enum value that waits for a writer,
an exit while the recording of a filter fails, and a kill after a copy has seen one. Closing them would leave the general case, so the documents name them.

Nothing that capture can read shows it. On PostgreSQL 18.6, all 64 tables of `pg_catalog` had the same rows, with the same `ctid`, `xmin` and `xmax`, before the filter and after its removal. The slot had no message for the filtered update.
The cumulative statistics of `pg_publication_rel` are reported late, are lost in a crash, and count every publication.

**Tried and reverted.** If capture gives each leaf its own entry, a filter must replace that entry's OID. But the entries break the application's statements:

- `ALTER TABLE ... SET UNLOGGED` on a partition is refused, which failed the differential test for each of its three seeds.
- A detached partition stays published, so its updates fail once its primary key is dropped.
- A user that does not own a new partition cannot add it, so a capture with a publication that was created beforehand would stop at each one.

An administrator can list the partitions (`TestUnobservedFilterOfAListedPartitionCausesACopy`), or cause a copy after removing a filter (`TestPublicationOptionCausesACopyAfterAnUnobservedFilter`).

### A filter whose commit waits for a synchronous standby

The slot applies the filter from its commit record on, but no snapshot sees it. Capture saves the commits with `synchronous_commit = local` without the filtered rows, as fresh.
From the code, that ends when the commit becomes visible: the next probe then sees the filter. `TestPartitionFilterThatWaitsForAStandbyStopsProgress` is the expected failure.

Two fixes were considered and rejected without an implementation:

- `hasUnfinishedChange` finds a change by the `xmax` of a visible row, and `ADD TABLE` only inserts one.
- The statement holds `ShareUpdateExclusiveLock` on the partition, but so do `VACUUM` and `ANALYZE`. Waiting for that lock would stop capture during each of them, and reading `pg_locks` at each probe would load the source's lock manager.

Not examined: the statement's lock on the publication object, which would also need `pg_locks`.
