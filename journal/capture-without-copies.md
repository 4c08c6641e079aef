# Which changes of the source need a copy

Since a lagging source makes reads fail, a copy is an outage. It waits for every running transaction before it reads a row,
so even a copy of an empty partition can take minutes. At the same time, K396 needed a design that makes copies more likely.

## Partitions (K396)

A row filter on a partition can come and go without a trace in the catalog. The options:

| Option | Result |
|---|---|
| Record each filter that a probe sees | The previous design, 122 lines. It missed every filter between two probes |
| List each partition in the publication | Breaks `SET UNLOGGED` and detached partitions, and needs their ownership ([K396](bugs/bug-K396-partition-filter-loses-changes.md)) |
| A second publication, since filters are combined with OR | Both can be filtered |
| `publish_via_partition_root` | PostgreSQL ignores the partitions' filters. Chosen |

Its rows do not name their partition, and a partition's `TRUNCATE` is not sent. Each consequence has its own evidence:

| What could be missed | Evidence |
|---|---|
| A known partition is truncated | Its file changes |
| A partition comes, supplies rows and goes | The Relation message after the root's names an unknown partition |
| The table is attached to a published, filtered parent for a while | `ATTACH` updates the catalog row of every column, so one unchanged row rules it out. The previous rule took the table's own row, which every `GRANT` updates |
| A new partition had rows before it joined | Its file has no block, and the slot has no row of it from before that moment. Or it was created with `PARTITION OF`, still has its first file, and was not written by its creator |
| A row comes from a partition with a weaker replica identity | Only the columns in the identities of all described partitions count as reported, and any value of an old tuple that is not NULL |

Wrong guesses on the way:

- Equal `xmin` of the relation and of its `pg_inherits` row does not show `PARTITION OF`: one transaction can create, fill and
  attach a table. The `cmin` of an inherited column's row does.
- An unchanged file does not rule out `TRUNCATE`: the creating transaction truncates in place. So its rows cause a copy.
- Copying only an attached partition, as before, would give right items, but not the digest of the table's keys: the slot's deletes of
  rows that were attached cannot be told from others. So attaching a partition with rows now copies the table. That is the price.

A partition does not inherit `REPLICA IDENTITY FULL`, so every new partition of a table with a `text` column used to stop
capture. Now it causes a warning. The first row that lacks a needed value asks for a copy, and only that requires the setting.

## Migrations (K474)

`SET DEFAULT` updates a column's catalog row, and so does a rename that was reverted. The slot's rows name their columns, so
capture must know that a name meant the same column. It used to require the same list of columns, and so copied after
`ADD COLUMN` with `SET DEFAULT`.

The checkpoint now has the `xmin` of every column's row. An altered column is identified by its distance from the nearest
unchanged column or the table's edge, on a side where no column was added or dropped. A hash of the columns before the last mapped
one would have been smaller, but fails for every `DROP COLUMN` before a mapped column. With changes on both sides, the same list of
names really can have other columns (`TestRowWhoseColumnsMayHaveOtherNamesCausesACopy`); then only a row from that interval causes a
copy. `TestAlteredColumnIsNeverConfusedWithAnother` checks the rule against 50,000 random histories.

## The stream stays open

Any change of the catalog used to end the attempt. A new walsender reads the WAL again from `restart_lsn`, which the source's oldest
running transaction holds back, so beside a long one a `GRANT` could cost as much lag as a copy (reasoned, not measured). The publisher
now switches plans between two commits, and the checks of a Relation message moved from the receiver, which reads ahead, to the writer.
The first version compared the new catalog only with the saved one. That misses a new partition whose rows the writer already holds, and
which is then dropped, so it is also compared with the previous plan. A new enum value and a changed type modifier still open a new stream.

With 1,000 commits/s, default reads and no long transaction, on a shared machine, in one run each with and without partitions: staleness
peaked at 0.57 s without DDL, at 0.61 s through migrations and new partitions (0.72 s with a new stream for each), and at 3.1 s through a
failover with 2 s without a primary. No read failed, and nothing was copied.

## Locks during an outage of genpin (K472)

The listing of the cluster's items, which waits for every shard, now precedes the snapshot. If the snapshot then needs other tables,
the attempt starts again. Rows still flow from the source to the outbox, so short waits under locks cannot be avoided without a local
spool, and capture keeps no files. The lock monitor ends such a wait after 1 s if another session is blocked, and otherwise after three
times `--timeout`. One limit for both would either block the application for long, or keep a throttled copy from ending.

## Code of table owners (K76)

The planner runs an owner's expressions, and no check can exclude one that is added during the copy. Capture now plans no query on the
table of an owner that lacks its privileges, unless the mapping lists it under `trusted_owners`. Such tables are read with `COPY`, at the
cost that [K76](bugs/bug-K76-capture-search-path.md) measured.
