# Walks on the graph host, in bounded steps

## Problem

A walk of two hops was three dependent rounds from the gateway. A throwaway prototype that ran it in a store with one shard saved 1.2 cores and 1.1 ms of p99 on `local`, but had
no answer for a split graph or a large account. Two kinds of data also had no bound at all:

- A scan passed any number of deleted or too new edges. A walk that reached 250,000 deleted edges by 500 paths took its shard from everyone for 3 s.
- A round's size was guessed from the values seen so far. A small root with 100 children of 1 MB overflowed the response on every attempt.

## What the host returns

| Option | Verdict |
|---|---|
| The results of the host's lookups, which the gateway replays | Not built. The gateway would repeat the walk's work even when the host finished. |
| A cursor, as in a page token | Not built. It drops what was read ahead, so a split graph loses a round, and it cannot carry a filter's values. |
| **The walker's state:** page, counters, collected values and the unvisited tree | Chosen. One walker runs on both sides, so a split cannot change the answer, and a finished walk is one copy of its page. |

A key that the host cannot read is left unread, whatever the reason. The gateway's lookup of it then gets the usual error with store and shard, so the runner has no error paths of its own. A walk
that exceeds a limit is returned unstarted for the same reason: the gateway's repetition names the request's own field.

The budget is one number for lookups, rows, bytes and invisible versions. Each walk owns about 30 nodes, and the larger walks of a batch share about 1,500. A fixed budget for each walk would either
send every page of 1,000 steps back to the gateway or let 100 such pages delay their batch a hundredfold.

## Cost of a walk

4.3 nodes on average, from a uniformly random one of 1,000,000 customers in 12 shards. Variants alternated 201 times in one process; medians in µs. The machine had a load average of 75 to 90 on 32 CPUs,
so compare within the table only.

| Walks in a batch | Without prefetch | With the index slots and records of a round prefetched |
|---|---|---|
| 1 | 7.3 | 6.8 |
| 4 | 7.0 | 5.5 |
| 16 | 7.1 | 5.5 |

The guess was that cache misses dominate and prefetching would halve the time. It saves a fifth. In a profile the prefetch instructions themselves took over a quarter of a walk, probably in page walks, and the
rest is spread over the walker. At 30,000 walks/s the total is 0.2 cores at most, so a second, specialized walker for the host was not built.

## Invisible edges

| Option | Verdict |
|---|---|
| Keep each subtree's range of visible generations in the engine | Not built. Edges deleted at different times defeat one range, and Pebble and PostgreSQL have no such index. |
| Stop a scan after a number of versions, and return its position | Necessary, not sufficient: 500 paths still pass 125 million subkeys. |
| **That, and the walker remembers each empty range by node and preceding child** | Chosen. |

With equal shares of a round's 8,192 versions, all 500 scans would advance side by side and none could use another's range. With the whole budget for the first scan, 500 different nodes with 20 deleted edges
each would take 500 rounds. So a scan that is cut short asks for four times as much, and the round takes as many scans as fit.

From `TestInvisibleEdgesAreScannedOnceInBoundedSteps`, after the host's part, with 250,000 edges and 500 paths:

| Edges | Rounds | Subkeys passed | Most in one round |
|---|---|---|---|
| Deleted, before the one visible edge | 36 | 283,849 | 8,192 |
| Newer, after it | 64 | 352,248 | 8,192 |

`BenchmarkInvisibleEdges`, on real processes that shared 8 CPUs with their clients, at a load average of 95; one run:

| Repeated without a pause | Its median, ms | p99 of other reads, ms |
|---|---|---|
| The usual read | 1.5 | 15 |
| 250,000 deleted edges | 61 | 15 |
| 1,000,000 newer edges | 279 | 29 |

The `postgres` engine keeps the same limits but passes a subkey with two index descents in PL/pgSQL, so its steps are far longer. That was not measured.

## Large values

A lookup now has a byte limit, and a result that does not fit says how many bytes it needs instead of failing. The round's size is therefore known before it is sent, which is what admission needs.
The root with 100 children of 1 MB gives a page of 17 steps in 17 rounds of at most 2.0 MB, and the walker holds 2.0 MB beside the page.

The estimate from earlier values stayed, because adapters may ignore the limit. It now covers the previous round only. As the maximum over the whole walk, one root of 2 MB would hold every later round to a single
lookup.
