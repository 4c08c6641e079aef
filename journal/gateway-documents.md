# Gateway: document bodies

## Problem

Twenty bodies are about 21 KB, nearly all of a response. With the candidates, every document shard sends 21 KB a read. Fetched afterwards, they cost a round trip and 21 KB.

## Choice

Cache by (id, written generation), which never needs invalidation, and fetch the misses afterwards. For a read with a walk, search and fetch hide behind the walk's three rounds. Bodies
come with the candidates only when the search is the read's last step and misses are likely: above 50% of searches, or above 1% for a filter from the walk between machines, where those
reads are the p99. These thresholds are reasoned, not measured; the last section times the three ways.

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

## The three ways on a cluster

`peer` with 100,000 customers, 2 document shards and 0.1–2 KB of text, at 4,000 reads/s on 6 cores of a virtual machine with 0.2 to 1 core of steal; three alternating
runs of 10 s. For the first two rows `document_cache_size` was `1KiB`, and `shouldIncludeBodies` was edited to return a constant.

| Bodies | All servers, µs a read | Document cores | Gateway cores | p50 ms | p99 ms |
|---|---|---|---|---|---|
| With the candidates | 846, 853, 865 | 1.53, 1.52, 1.55 | 1.03, 1.09, 1.09 | 7.2, 5.3, 5.7 | 20, 18, 19 |
| Fetched afterwards | 893, 907, 936 | 1.76, 1.75, 1.84 | 0.99, 1.08, 1.11 | 9.0, 6.5, 6.1 | 29, 21, 19 |
| Cached (kept) | 796, 831, 792 | 1.41, 1.50, 1.35 | 0.89, 0.97, 1.04 | 6.3, 4.9, 3.6 | 17, 16, 13 |

The cache wins every run: it saves 20 to 70 µs a read against the candidates and 75 to 145 against a fetch. At this low rate wake-ups are most of each figure.

Wrong guess: that a fetch is the cheaper way to miss, because it moves half the bytes. With two shards on loopback it is the more expensive one, probably because 20 lookups cost more than
copying 40 bodies that the search has prefetched. So a cold cache would fill more cheaply if reads with a walk took their bodies with the candidates too. That was not changed:
between machines the bytes count, and they grow with the number of shards.

The first attempt found a bug. With a budget below one segment, every body allocated 256 KiB and dropped it, and the gateway served 1,000 reads/s. Segments now shrink with the budget (e009ea9).

## A cold cache

Only the bodies of the last 128 generations came with their hits, so a cold gateway looked up 20 bodies after every search. Now all come with the hits while over an eighth of the hits that a loop receives are misses,
which is about where the CPU times of the two ways are equal. Hits of every host count, so with eight hosts or more for a search it never applies. The p99 of a cold `peer` in its first 2 s at 25,000 reads/s, on a quiet Zen 3:
106 ms without it, and 53 and 51 with it. A threshold of a thirtieth had 141 ms. All are single runs. A window of 1,000 generations instead of 128 did not change the p99 of `local`.

## Growth of the index

While the cache filled with 600,000 documents, three of six runs had one second with a p99 of 112 to 119 ms, always 10 s after the start. That is when the index passes half a million bodies and doubles, under the lock that every loop needs.
It now has 256 partitions, which double one at a time. In two later runs the worst second had 14 and 30 ms. The cause was only inferred from the timing:
the three slow runs were also those with the client's [new reserve](client-document-cache.md#the-lock-that-limited-a-process-k1100), which the later two have as well.
