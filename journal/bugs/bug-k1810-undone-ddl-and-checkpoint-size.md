# K1810 to K1812: undone DDL, a wider publication and the checkpoint's size

A tester (a model) found all three with the real connector, in the changes for K1721 and K1780 to K1782.

## K1810: DDL that is undone between two heartbeats

One transaction detached a partition, updated it and attached it again. Another renamed a table or narrowed the publication's operations, and back. The update reached no mapped topic, and fresh reads gave the old value.

**Cause.** Capture compared the contents of two catalogs, and those were equal.

**Fix.** The heartbeat also has the `xmin` of the catalog rows that such DDL writes. A new `xmin` stops capture unless the row shows a harmless reason.

| Row | Written by | Accepted reason |
|---|---|---|
| `pg_inherits` of a partition | `ATTACH PARTITION` | None |
| `pg_type` of the table's row type | `RENAME`, `SET SCHEMA`, `OWNER TO` | Another owner |
| `pg_publication` | `SET (...)`, `OWNER TO` | Any other column |
| `pg_enum` | `RENAME VALUE`, an `ADD VALUE` that renumbers | Another sort order |

The table's `pg_class` row was no option, because `GRANT` and much other DDL write it. Nor was an END that names an unknown table: the connector may leave that table out, and the query may leave out unmapped ones.

**Cost.** Undone DDL stops capture even if no row changed, and so does a `SET (...)` that repeats the publication's options. With 1,000 tables of 15 columns and 100 enums, the message grows from 169,590 to 199,856 bytes,
and the query from 38 to 41 ms (PostgreSQL 18, the best of 10 runs, three times alternately).

**Open (K1784).** A schema that is renamed and back has only a new `xmin` in `pg_namespace`, as after a repeated `GRANT`. `SET UNLOGGED` and back has only a new file, as after `VACUUM FULL`. A partition that is created, filled and dropped is in no catalog.
An accepted reason hides undone DDL in the same interval. `TestUndoneDDLWithoutARowVersionStopsCapture` is expected to fail for these four. By reading, column names that are swapped twice, and a replica identity that is set and reset, pass too.

**Test:** `TestDDLThatIsUndoneBetweenTwoHeartbeatsStopsCapture`, which also has the harmless DDL and a `VACUUM (FULL, FREEZE)` of the catalog.

## K1811: a wider publication stopped capture

The heartbeat gave only one of the rows that publish a table, and `ADD TABLES IN SCHEMA` changed which. It now gives all, and capture stops only if none of the previous ones remains.
A change that replaces all of them between two heartbeats still stops it, because the catalog does not show whether the table was unpublished in between.

**Test:** `TestTableThatKeepsAnEntryOfThePublicationStopsNothing`.

## K1812: 90 tables exceeded the checkpoint

Each table of 30 columns took 892 bytes of JSON, so capture exited from 74 tables on. A checkpoint above 64 KiB is now compressed with Zstandard. Smaller ones keep the format that earlier releases read. One that still does not fit gives an error with the remedy.

| Tables, with random column names | JSON | Saved | Time to encode |
|---|---|---|---|
| 50 | 54,737 | 54,737 | 0.5 ms |
| 100 | 109,377 | 35,486 | 2.4 ms |
| 150 | 164,148 | 52,894 | 3.3 ms |
| 200 | 218,949 | 69,902 | 3.6 ms |

The times are from a loaded machine, and about half is compression. The reproduction passes with 90, 140 and 300 tables, whose column names repeat.
With 300, the first load took 168 s and 4 GB: the first record of each table binds all tables again, and each binding indexes the whole schema. That code is also in `d64f3d93`.

**Open (K1785).** The limit is about 185 such tables. `d64f3d93` saved no columns and no catalog, so it had room for more. `TestCheckpointOf400TablesFitsItsLimit` is expected to fail.

**Tests:** `TestCheckpointOfManyTablesFitsItsLimit` and `TestCheckpointAboveItsLimitNamesTheRemedy`.
