# Comparing whole catalogs

## Problem

The checkpoint of a Debezium capture had sums over each table's catalog rows. That had three costs:

- It took 350 bytes for each table after compression, so 185 tables filled it (K1785).
- A sum cannot say which partition has left, so an empty one stopped capture (K1722).
- Nothing was left to compare a record with, so DDL that fits both a harmless and a harmful history passed (K1783, K1784).

## Where the previous catalog is kept

| Option | Verdict |
|---|---|
| A denser encoding of the sums | By count, 200 bytes for each table remain, of which 90 are the names' hashes. It solves only the first problem. |
| A larger checkpoint | Each transaction of the stream carries it through the outbox's log. |
| Only a digest | A restart of capture and harmless DDL in one maintenance window would need a new snapshot. |
| Hold the committed offset back at the last catalog | Retention would then count as a loss of unread records, also if nothing has changed. |
| **The record's offset and a digest** | Chosen. An attempt fetches that record again. If it is gone, an equal digest continues, and another stops. |

The columns of the last row became a digest too. After a restart they must be a prefix of the next row's, since a new column is the last.
The checkpoint of 1,000 tables now fits, also when two catalogs in a row have found each altered.

## Evidence

A transaction is applied once the second heartbeat after it is consumed. So it can have run in the interval before the last catalog, or in the one before that, and the findings of both apply to it.

| Catalogs show | Harmful history | Record that decides |
|---|---|---|
| An empty partition is gone or has a new file | It got rows first | Any insert into the table |
| A new or renumbered enum value | It was used, and then renamed | A value that is no label |
| A mapped column's row is newer, with the same name | Names were swapped twice | Fields in another order than the columns |
| Several new columns | A mapped name passed between them | A row with the later column and not the earlier |
| The schema's row is newer, or the table has a new owner | It had another name | An END that names an unknown table |
| The table's row is newer | Another replica identity | A delete with only its key |

Stopping on the catalogs alone was rejected: a repeated `GRANT` would need a new snapshot. The first version of the last rule took a nullable column with its default for one that was not sent. The differential test
stopped at a `GRANT` within a minute, and the rule now uses the schema's `optional`.

**Emptiness** is `pg_relation_size`, read only where `relpages` is 0 and `pg_locks` has no exclusive lock. An earlier entry had rejected it for the lock. A lock that is taken between those two reads still makes the connector wait.
A heartbeat that finds a needed table locked is skipped, for up to 1 s. A table has stayed empty if its file and its `relfrozenxid` are the same, because only `VACUUM` shrinks a file.
The statistics counters were no option, since they are flushed later and can be reset. Evaluating partition bounds would prove the drop of an empty partition from a busy table, but needs each type's ordering.

**The first catalog** after a snapshot has no predecessor. The snapshot's records have its transaction id, and a catalog row with a later `xmin` is DDL since. This interval matters most:
a snapshot holds its tables' locks, so waiting DDL runs exactly between its end and the first heartbeat. Without the earlier values, an added enum value looks like a renamed one, and stops capture.
A schema's new `xmin` stops it too, because two swapped schemas show nothing else (K1920).

That id alone missed a transaction that was already running (K1921). If the slot was created with the snapshot, its `catalog_xmin` is below all those, at the price of a stop for DDL that committed while the slot's creation waited.
An older slot's would cover migrations long before the snapshot, so there only the transactions count that the connector sends. One with nothing but DDL is then missed.
After a wraparound of the ids, an old row's `xmin` can fall into the interval and stop capture too.

## What leaves no trace

Each of these has the same catalog rows and records as the harmless history beside it.

| Change between two heartbeats | Equals |
|---|---|
| A partition is created, filled, and dropped or detached | Inserts into another partition. A record does not name its partition, and the parent's rows are unchanged |
| `SET UNLOGGED` and back, without a TOAST table | `VACUUM FULL`. With a TOAST table, only `ALTER TABLE` replaces that |
| Publication options are undone, and another one changes | That change alone, which overwrites `xmin` |
| A schema is renamed and back, and the connector filters the other name | A repeated `GRANT` on the schema |
| A label is added, used, renamed and added again | Two added labels |
| A partition is dropped or detached before the first heartbeat, and the connector filters its name | A table that never had it. Without the filter, the snapshot's notifications count its rows, and capture stops |

An event trigger would report all of them, but needs a superuser in the source. [The clock's case](bugs/bug-k1721-changes-that-the-heartbeat-did-not-show.md) (K1350) is unchanged.

## Cost

PostgreSQL 18, tables of 15 columns, the best of 10 runs, three times alternately, at a load of 66 to 115 on 32 cores:

| Tables | Bytes before | After | Query before, ms | After |
|---|---|---|---|---|
| 50 | 10,075 | 11,437 | 3.4; 3.6; 4.4 | 6.6; 5.9; 5.1 |
| 1,000 | 199,912 | 228,548 | 44; 62; 45 | 59; 66; 89 |

Each change keeps a copy of its row. A table that is created and attached in one transaction, and gets rows before the next heartbeat, now stops capture. Before, it passed even if it had been filled first.

## Checks of `b5d47fb7`

Seeds 6101 to 6150 of `TestRandomChangesAndFaults` passed, with 172,814 compared reads. They all use the documented settings.

`BenchmarkCapture` with 4 threads, alternately with `d64f3d93`, at a load of 37 to 164 on 32 cores. The first three runs have 600,000 records, and the others 1,000,000:

| Records | Code | CPU, µs/event | Thousand events/s |
|---|---|---|---|
| JSON | `d64f3d93` | 17.9; 17.6; 15.0; 13.3; 14.5; 16.9 | 119; 175; 148; 139; 198; 188 |
| JSON | `b5d47fb7` | 17.2; 20.8; 18.7; 16.2; 19.6; 20.3 | 162; 159; 117; 150; 162; 167 |
| Debezium | `d64f3d93` | 24.7; 23.7; 21.7; 19.3; 23.8; 26.4 | 110; 131; 109; 113; 139; 129 |
| Debezium | `b5d47fb7` | 29.9; 27.5; 26.8; 29.0; 28.5; 28.9 | 107; 115; 85; 103; 125; 126 |

An event costs 19% and 22% more CPU. No run of the new code reached the target of 180,000 events/s, and two of twelve of the release did. The rate on an idle machine was not measured again.
Scaled by CPU time, [those of the release](kafka-capture.md#throughput) would become 290,000 and 225,000.
