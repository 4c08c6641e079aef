# Resuming a copy, and leaving out what is stored

## Problem

A copy of 40 million rows takes minutes, and started over after any crash of capture or any lost connection. Two things ended with the attempt: the exported snapshot, and the staged parts, which the
stream's next epoch discarded.

## Options

| Option | Outcome |
|---|---|
| Keep the snapshot alive in a helper process | Moves the crash to the helper. Not built. |
| Read everything again, and stage the rows whose `xmin` the first snapshot did not see | Needs the deleted keys from elsewhere, and 32-bit transaction ids. Not built. |
| Let the outbox list the staged keys | A second kind of listing, over the log. Not built. |
| **Keep the parts, replay the slot from the first snapshot to a new one, then read the remaining blocks** | Chosen. The replay exists already, for the tables that a copy leaves alone. |

A part can carry a resume position, and `OpenStream` can keep the parts. The position names the snapshot's WAL position and the first block whose chunk is incomplete. An unchanged row keeps its block
while the table keeps its file, and every other row is in the slot. Parts that were staged after the position need no undo: they are still right, or the replay comes after them.

- An update that changes no mapped column gives no event, but can move the row into a block that was already read. The replay of a copied table therefore puts every new row.
- The digest of the keys cannot be carried over, because nothing says whether a changed row was in a finished chunk. So finished chunks are read again for their ids, and for whether a vector is NULL. The sweep needs
  those keys anyway. Under `on_invalid: omit` a value can decide whether an item exists, so whole rows are read, but not staged.
- A restart of the source discards the copy. A restored cold copy looks the same, and after a snapshot there is no commit record by which to verify the history.
- An error that is not transient discards it too, since the parts may hold deletes that the check of ownership has refused.

## Items that have not changed

Most copies follow a lost slot, a failover or a detached partition, and find nearly every row as it is stored. They still made a commit of the table's size, for which all other appends wait, and as much history.
`ListItems` now gives 64 bits of each value's SHA-256, and the copy drops the puts that match. xxHash would be faster, but whoever controls a column could then keep an old value in genpin. Properties are sorted
first, because a map is encoded in any order; a nested object may not match, which costs only a write. Hashing is 40% of the outbox's CPU in a listing, 0.8 microseconds for each row of 200 floats.

The store is now listed before the rows are read, and again only if an item is left over. A listing took 7 s for 600,000 such rows with 300,000 older versions, at less than half a core, because a host
sleeps as long as it works and the shards were listed in turn. With two shards at once, 400,000 rows take 2.5 s instead of about 5. The client lists four.

## Speed of the initial copy

Rows of 200 floats on 8 virtual CPUs of a shared Zen 5 machine, files in memory, 800,000 rows.

| PostgreSQL 18 alone: `COPY ... TO` through `psql`, to `/dev/null` | Rows/s |
|---|--:|
| Text, one connection | 52,000 |
| Binary, one connection | 70,000 |
| Binary, 4 connections | 236,000 |
| Binary, 8 connections | 477,000 |

So the source costs 14 microseconds of CPU for a row, and bounds 8 connections at about 480,000 rows/s. genpin took 37 more: capture 15.5, the outbox's leader 9.6, two followers 2.9 each, and the stores 6.3.
With 51 in all, 8 CPUs allow 157,000 rows/s, and only if staging and the commit overlapped. The copy reached 113,000: 4.3 s of staging, bound by CPU, and 2.5 s of commit, in which the machine was mostly idle.
The earlier guess, that the producer's window was the limit, was wrong.

| Change | Effect by itself, one profile each |
|---|---|
| A span's cuts do not wait for the cut interval | The commit takes 1.45 s instead of 2.5 |
| `row.Check` instead of `row.Decode` for validation | 2.5 to 0.95 microseconds in capture, and 1.9 to 0.95 on the outbox's one goroutine for the stream |
| Cells are not cleared for each row, and the packed row has its exact size | 4.5 to 2.75 microseconds |
| A heap ballast of 128 MiB in the command | Write barriers were 3.3 of the remaining 13.8 microseconds; the command then took 11.5, in a shorter run |

The first three gave 129,000 rows/s on the 8 CPUs, still bound by CPU while staging. On 16 CPUs, with all four, copies of 400,000 to 600,000 rows reached 193,000, 188,000 and 227,000 rows/s.
Two later runs, beside more load from other work, reached 174,000, and 146,000 with 300,000 rows.

## Raw figures at full size

Rows of 200 floats on 32 virtual CPUs, files in memory; docs/capture.md has the command. No run had a failed or mixed read.

| Figure | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Steal time, cores | 0.00–0.02 | 0.00 | 0.14–0.23 |
| `WideRows`, 200,000 rows: copied rows/s | 190,138 | 162,958 | 141,964 |
| Updated rows/s | 28,949 | 33,517 | 22,126 |
| `pg_recvlogical` rows/s | 27,819 | 29,617 | 21,101 |
| `ReadsBeside`, 4 million rows: copied rows/s | 175,181 | 187,610 | 275,545 |
| Read p99 alone, ms | 7.49 | 8.63 | 5.27 |
| Transaction of 2 million rows: s | 70.8 | 73.0 | 74.1 |
| Read p99, ms | 9.10 | 9.71 | 8.52 |
| Slowest other append, s | 2.80 | 3.07 | 1.95 |
| New copy: s | 54.8 | 54.5 | 52.9 |
| Read p99, ms | 16.64 | 15.01 | 12.96 |
| Slowest other append, s | 8.33 | 8.11 | 6.32 |

In run 3, `WideRows` printed its figures and was then ended by the measuring script's 35 s timeout (exit 124), so it has no verdict. Every other benchmark of runs 2 and 3 exited with 0.
