# Gateway: document bodies

## Problem

Twenty bodies are about 21 KB, nearly all of a response. With the candidates, every document shard sends 21 KB a read. Fetched afterwards, they cost a round trip and 21 KB.

## Choice

Cache by (id, written generation), which never needs invalidation, and fetch the misses afterwards. For a read with a walk, search and fetch hide behind the walk's three rounds. Bodies
come with the candidates only when the search is the read's last step and misses are likely: above 50% of searches, or above 1% for a filter from the walk between machines, where those
reads are the p99. These thresholds are reasoned; the three ways were not timed against each other on a cluster.

Bodies are stored already encoded, in append-only segments of 256 KiB with a pointer-free index.

## Lookup cost

The first profile at 30,000 reads/s put 17% of the gateway's CPU in the cache lookup: for each of 20 hits, a miss in the index and then one in the body, one after another.

`BenchmarkCachedDocuments` (merge two shards' hits, look up 20 of 100,000 bodies), µs a read, alternating runs on a busy machine:

| Version | Merge and look up | With encoding the response |
|---|---|---|
| One hit at a time | 6.4, 7.9, 9.1, 11.1, 11.1, 13.9, 17.0 | 13.0 to 20.9 |
| One loop per kind of access, so that misses overlap | 3.2, 3.8, 4.7, 6.0, 6.3, 6.5, 7.0 | 8.3 to 12.1 |
| That, and 8 MiB segments with `MADV_HUGEPAGE` | 2.9, 4.3, 5.1, 6.5 | 8.3 to 10.9 |

The second is kept; in the next cluster profile the lookup was 7%. Huge pages were within the noise, and would let a page fault stall the loop, so that two-line trial was dropped.
