# Change capture from PostgreSQL

## An initial copy that is interrupted

An exported snapshot dies with its connection, so a restart gets a newer one. A row that the first attempt saved and
the source then deleted is in no later snapshot, and genpin cannot list its keys to find it.

| Option | Result |
|---|---|
| Copy again and follow from the new snapshot | Wrong. Tried as a mutation of the final code: the fault test reports `[device-316 device-556 device-76]` where the source has `[device-556]`. |
| Spool the snapshot to a file first | Not built: needs a disk as large as the tables, and ties capture to one machine. |
| A backfill | Not built: chunks become visible one by one and per store, which is a state the source never had. |
| Keep the first slot, copy again from a temporary slot's snapshot, replay the first slot over the copy | Chosen. No state outside the checkpoint. |

The replay is right because a put carries a whole item. A key that the replay touches ends at its last change; any
other key is the same in every snapshot. States during the replay are mixed, so the cluster stays closed until the
acknowledged position passes the last snapshot. An open cluster takes only a copy that fits in one transaction.

`CLUSTER_CLOSED` from a read was the first idea for telling that a cluster is closed, but a gateway only knows what has
been published. `OutboxStatus.open_generation` was added instead.

## Switches that are off by default

- `--open`: another producer's load may still be partial.
- `--split-large-transactions`: readers would see half a commit. Without the switch a capture could never pass one.
- `--accept-mapping-change`: existing rows are not copied again, so answers differ from the source until they are refreshed.
- `on_invalid: omit`, `on_truncate: ignore`: a change in the WAL cannot be corrected at the source, so each stop needs
  a way past it; but both make genpin differ from the source.

## What is refused instead of handled

- Mapped TOAST columns without `REPLICA IDENTITY FULL`. Merging with the previous version needs a read per update,
  and documents have no point read.
- Ids without an immediate unique key. `SET id = id + 1` under a deferrable key sends "delete 2" after "put 2".
- Partitioned tables. Attaching, detaching or truncating a partition sends nothing under the root's name.
- A resumed capture binds the mapping to each Relation message, not to today's catalog, because the slot may hold rows
  from before an `ALTER TABLE`.

## Throughput

`BenchmarkCapture`, on a shared 32-core AMD EPYC with load averages of 16 to 39. The upper bound is PostgreSQL decoding
the same slot with no client (`pg_logical_slot_peek_binary_changes`), which is single-threaded.

| Workload | Rows/s, three runs | Upper bound |
|---|---|---|
| 10 rows a commit, 3 events a row | 74,306, 73,388, 82,242 | 260,000 to 274,000 |
| 1 event a commit | 86,884, 73,718, 65,809 | 173,000 to 234,000 |
| 384-dimension documents, `strconv.ParseFloat` | 13,728, 12,230, 16,401 | 39,000 to 49,000 |
| The same with `parseShortDecimal`, run alternately | 22,448, 27,152, 24,555 | 43,000 to 52,000 |

Parsing vectors was 65% of the reading goroutine. The fast path gains 1.8 times by itself and gives identical bits.
For feature rows that goroutine spends a third in `pglogrepl.Parse`, which allocates twice per column, and 40% in
conversion. Both were left alone, being above the target of 50,000 events/s. Not tried: pgoutput's binary format, which
would remove float formatting on both sides but needs a decoder for every type, and converting on several cores.

## A wrong guess in the fault test

Crashing PostgreSQL while a proxy stalled the copy did not interrupt it: the socket buffers already held the remaining
5 MB. The proxy now discards them, and the test asserts that no interrupted copy finished.
