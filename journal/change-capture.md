# Change capture from PostgreSQL

## What the slot leaves out

The first version checked the catalog every 5 s and otherwise trusted the slot. The differential test, run with that
binary, finds a state that the source never had after each of: replacing a table, removing it from the publication and
adding it again, renaming an enum value, replacing a column, adding a column with a default, turning off the publication of
generated columns, and restoring a cold copy. An operation that changes only column settings passes, as a control.

| Option | Result |
|---|---|
| Event triggers that write DDL into the WAL | Exact positions, but they need a superuser, which hosted databases withhold. Not built. |
| Compare Relation messages | They come only with the table's next row, so commits to other tables pass first. Enum labels and the publication are not in them. Kept as a second check. |
| Hold each commit until a later look at the catalog finds the same definitions | Misses a change that was reverted, such as leaving and rejoining the publication. |
| The same with the `xmin` of the catalog rows | Chosen. |

A probe reads the end of the WAL, then a digest of the rows together with its snapshot. It covers a commit if the
commit record is before that position and the snapshot sees the transaction. Probes run when a commit waits, with a
pause of three times their duration, and every 100 ms otherwise. Only a changed digest leads to describing the tables.

**A snapshot can miss a change that the slot already applies.** `ALTER PUBLICATION` takes no lock that stops writers.
While its commit waits for a synchronous standby, the slot drops the table's rows and no snapshot sees why. So a
publication, enum or composite-type row with an `xmax` that has not aborted voids the probe. Table DDL needs no such
rule, because it holds its lock until it is visible.

**Waiting for visibility can deadlock the source** under `synchronous_standby_names = '*'`, which matches capture's
connection. Each status update is therefore followed by one without a flush position, and the server passes capture over.
Wrong guess: that capture then never counts as a standby. Between the two messages it does, and can release a commit
that it has saved, which a test showed. So the wildcard is [now refused](bugs/bug-K60-capture-synchronous-standby.md).

## Which changes need a copy

With every `xmin` in one hash, `GRANT` or `SET DEFAULT` would cost a copy of 40 million rows. The version has parts:

- Definition and publication: a copy.
- Mapped columns' rows **and** storage: a copy. `ALTER TYPE ... USING` changes both, `SET DEFAULT` and `VACUUM FULL` one each.
- Enum labels and partitions are lists ordered by OID, saved as a count and a hash, so that growth is told from change in 12 bytes.
  A label that was added, used and renamed between two probes looks merely added; rows from that window are accepted only
  with an old label, or with the only new one.
- Any other difference: no copy, but the commits up to the present are one transaction, so a state in which the table had
  another name is skipped. If mapped columns' rows changed, the Relation messages of that window must list today's columns.

A partition that is attached and dropped again leaves no trace in the catalog. With partitioned tables, only states at
which a probe looked are published, so the catch-up after a restart is one transaction. The last section says how a probe
keeps a partition from being dropped between its two statements.

Relations that the publication does not list by name can be unlogged for a while, which shows only as a new file. So for
them `VACUUM FULL` costs a copy.

## The same history

A restored server has the same system identifier and timeline, and a slot before the saved position, just as after a
crash. The checkpoint holds the position and time of the last saved commit. If the slot is before it, capture starts
there and must receive that commit again. If the slot is after it, capture confirmed that position on this history. After a
copy there is no commit to ask for, so a server that has restarted with the slot before the snapshot is copied again.
This also covers promoted standbys, without reading timeline histories.

## A copy is one transaction

It holds the slot's changes to the other tables up to a new snapshot, the copied rows, and the deletes. The slot goes
first: a row that moved into a new partition is deleted there and put by the copy, and a `TRUNCATE` is found before
any row is read.

| Finding the items whose rows are gone | Result |
|---|---|
| Replay the old slot over the new copy (first version) | Works only while the slot has every change. |
| An owner in every stored item | Exact, but changes every engine and adapter. Not built; see [the digest](#whose-items-a-copy-deletes). |
| List the keys, delete all that fit the templates, then put | No memory, but twice the events, and a large commit delays other appends. |
| List the keys, delete those that fit and were not put | Chosen. 16 bytes for each put. |

Listing reads whole checkpoints, so emptying a small table costs time in proportion to its store.

An interrupted copy at first started again; see [resumed copies](resumed-copies.md). In a closed cluster, plain
appends would let the stores apply during the copy, and save the third of the time that the commit takes. They were not used,
since an early `genpin open` would publish a partial copy.

## Progress

A marker is created before a probe, and reported when the slot has reached the probe's insert position. The flush position
would miss asynchronous commits. The insert position can stay unflushed for 15 s behind an open transaction, so capture
then commits an empty logical message.

## Switches that are off by default

- `--open`: another producer's load may still be partial.
- `--replace-existing-items`: items that fit a new mapping may be another producer's.
- `on_invalid: omit`: genpin then differs from the source.

## What is refused instead of handled

- Mapped TOAST columns without `REPLICA IDENTITY FULL`. Merging with the previous version needs a read per update,
  and documents have no point read.
- Ids without an immediate unique key. `SET id = id + 1` under a deferrable key sends "delete 2" after "put 2".
  Inheritance children fall under this, because no key spans them.
- `publish_via_partition_root`: rows of a partition that is later dropped could not be told from the others.
- A table that an administrator removed from the publication is not added again while capture runs, because their own
  `ADD TABLE` would then fail.

## Throughput

The first version, with `BenchmarkCapture`, on a shared 32-core AMD EPYC with load averages of 16 to 39. The upper bound is PostgreSQL decoding
the same slot with no client (`pg_logical_slot_peek_binary_changes`), which is single-threaded.

| Workload | Rows/s, three runs | Upper bound |
|---|---|---|
| 10 rows a commit, 3 events a row | 74,306, 73,388, 82,242 | 260,000 to 274,000 |
| 1 event a commit | 86,884, 73,718, 65,809 | 173,000 to 234,000 |
| 384-dimension documents, `strconv.ParseFloat` | 13,728, 12,230, 16,401 | 39,000 to 49,000 |
| The same with `parseShortDecimal`, run alternately | 22,448, 27,152, 24,555 | 43,000 to 52,000 |

Parsing vectors was 65% of the reading goroutine. The fast path gains 1.8 times by itself and gives identical bits.
For feature rows that goroutine spends a third in `pglogrepl.Parse`, which allocates twice per column, and 40% in
conversion. The second version reads rows in place, converts batches on up to 8 goroutines, and saves the
commits of a batch as one transaction. `BenchmarkWideRows` ran both alternately on 8 cores of a machine with load averages of 50 to 90:

| Rows of 200 floats | First version | Second version |
|---|---|---|
| Updates/s | 10,515, 12,462, 10,941 | 29,882, 28,347, 27,798 |
| `pg_recvlogical` in the same runs | 27,869, 22,737, 23,861 | 24,090, 22,020, 22,757 |
| Copied rows/s | 29,676, 22,306, 24,600 | 68,050, 66,646, 54,048 |
| Capture's CPU for a copied row, in microseconds | 41, 48, 48 | 17, 18, 20 |

Reading floats in binary gains by itself 39 and 33 to 21 and 19 microseconds of CPU, and no wall time that the noise would show.
The copy misses its target of 150,000 rows/s. No thread was saturated, with 25% steal time; a guess, not tested, is that the
producer's window of 16 MiB and the latency of the outbox bound it. The commit takes another third. Not tried: pgoutput's binary
format, which applies to all columns and so needs a decoder for every type.

`BenchmarkReadsBesideLargeChanges` had no failed or mixed read in three runs. Read p99 in milliseconds was 117, 32 and 12 alone;
24, 36 and 12 beside the transaction; and 43, 45 and 22 beside the copy. The noise is larger than the effect. An earlier form, with
one gateway and unpacked features, overloaded the gateway even with no change in progress.

A probe takes 1.3 ms. With data in memory, the median from commit to read was 6.2, 7.7 and 7.8 ms, against 5.2, 4.7 and 5.4 ms
without probes. On the busy disk it was 21, 21 and 23 ms, against 24, 5 and 13.

## What the differential test detects

It fails without each of: the wait for a probe, the check of the last saved commit, the check of column names, the check of
enum labels, skipping states before a changed catalog, and publishing only probed states of partitioned tables. At first it passed
without the fifth, because a short catch-up is one batch anyway. Two operations now hold the reverted state with a large commit.

## A wrong guess in the fault test

Crashing PostgreSQL while a proxy stalled the copy did not interrupt it: the socket buffers already held the remaining
5 MB. The proxy now discards them, and the test asserts that no interrupted copy finished.

## Found by an independent check

- `ALTER COLUMN ... TYPE ... USING` on a partitioned table went unnoticed if the publication listed the partitions by name, and the old values were served as fresh. The rewrite was recognized by the root's
  file, which a partitioned table lacks, or by the files of partitions that are not listed. The storage version now covers the files of all members.
- Going from `on_invalid: omit` back to `stop` kept the omitted values missing. The policy is now part of a table's definition.
- A partition that was attached after one probe, and dropped between the next one's position and its digest, was missing from one published state. The probe now holds `ACCESS SHARE` on the partitioned tables
  across both, which a drop or detach needs to exclude. It uses `NOWAIT`, since a waiting probe could make PostgreSQL cancel the application's DDL as a deadlock; so commits to all tables wait while
  a partitioned one is locked exclusively. A probe whose digest has changed is repeated, because the later description may lack a partition that the digest saw. Reading the digest on both sides of the position would only
  have narrowed the window.
- An inheritance child is dropped without a lock on its parent, so that lock does not help. But the first child sets `relhassubclass`, which changes the `xmin` of the parent's row, so it is noticed even after it is gone.
  The flag then stays set, and later children leave no trace. Capture therefore follows only tables whose flag is clear. Refusing a stale flag outright would have ended unaided convergence after `DROP TABLE child`,
  so it first runs `ANALYZE (SKIP_LOCKED)`, which clears it.

## Whose items a copy deletes

After its first copy, a mapping used to own every id that fit its templates. With a bare `{id}`, a `TRUNCATE` silently deleted all documents of other producers.

| Option | Result |
|---|---|
| Ask only for templates without a prefix | A prefix is no proof of ownership either. |
| Stop if the outbox shows another writer of the store | New replicated state, also for one-off appends and deleted streams. A second producer of any other feature group would end automatic copies. Not built. |
| A count of each table's items | A foreign put and a foreign delete cancel. |
| The sum of the 64-bit hashes of each table's keys, in the checkpoint | Chosen. 8 bytes for each table, and no change outside capture. |

A row change subtracts the keys that the old row gave and adds those of the new row. The sweep sums the listed keys that fit the saved templates, and deletes only if the sums are equal. It cannot tell which
key is foreign, so it stops instead of skipping it. An error in the sum can only cause such a stop. Whether an old row gave an item is known from its id and vector, except under `on_invalid: omit`,
where the old row is converted again. The cost of that and of the hashes is not measured. A key that a row gave and another producer overwrote counts as capture's, as it does for a `DELETE`.

## Versions of PostgreSQL

The differential test passed once each on 15, 16 and 17 from conda-forge, without its two operations on generated columns. The other tests that fail there use something that the version or its build lacks:
generated or virtual columns, `transaction_timeout`, `pg_column_toast_chunk_id`, ICU, or slot synchronization. So a failover was tested only on 17 and 18. Version 14 gives the refusal. Later versions are refused too,
because each has added something that a publication can leave out.
