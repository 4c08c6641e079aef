# The cost of a read

**Decision.** Count a read's computation in the same budget as its bytes, move what exceeds it to the large loop, and end it at its deadline in the hosts too. Add no limit on requests.

## Problem

Admission counted the bytes of requests and results. Small legal requests took seconds of a gateway's loop, gigabytes of its memory, or a lock that commits need
([the bugs](bugs/bug-k1379-to-k1390-costly-reads.md)). All figures here are from 32 shared cores with a load average of 30 to 250, so only large differences mean something.

## In the gateway

A nanosecond of computation counts as a byte of the 1 MiB that a read of the main loop may have. So the large loop's permits, fair queues and time slices apply without a second mechanism.

| Where own documents are ranked | Result |
|---|---|
| After the loop, all at once | The release. It has no deadline, and needed a limit of 16 MiB (K1380, K1390) |
| In the loop, round by round | Bounded, but the estimate of 8 ns for a byte of text was wrong by 10 times for text that needs normalization. Another client's median was 260 ms, and 37 ms even beside ASCII (K1912) |
| A higher estimate for text that is not ASCII | Not built. An ordinary owner with 13 KB of Russian would be a large read |
| **In the loop once the read is large, and otherwise after it** | Chosen. The median is 1.2 ms beside ASCII, Vietnamese and U+FDFA. At most 128 KiB of text are ranked after the loop, and none after the deadline |

## In the hosts

The cost of a keyword search is known only while it runs. So each begins in the scheduler of the ordinary searches, and counts its work. After about 2 ms, plus 8 ns for each row, the host declines it.
The gateway then repeats the read in the large loop, and that search takes turns with the other heavy ones on half of the cores. The repetition wastes the first time slice.

A batch carries the timeout of its searches. The guess that this and the 4 large permits bound the heavy searches was wrong: a canceled read frees its permit at once (K1910).
So the next message to the host names the canceled batches. A busy host is probed regularly, so that needs no message of its own. An older host ignores all of these fields.

## Bursts (K112)

A loop's steps and links are FIFO. Fewer permits [failed](bugs/bug-K112-one-client-fills-window.md), and priorities in the hosts would change the store protocol.
A second loop has links of its own, so the gateway runs a spare one during a burst, for callers with fewer than 16 unanswered reads. One run each, with another client's latency in ms:

| One connection's burst | Median before | After | Maximum before | After |
|---|--:|--:|--:|--:|
| 50,000 walks of 25 steps | 13 | 5 | 158 | 47 |
| 8,000 pages of 1,000 steps | 55 | 10 | 1,008 | 802 |
| 8,000 walks that filter out 2,000 nodes | 18 | 14 | 1,181 | 162 |
| 2,000 walks with a `TIME` filter on lists | 2 | 5 | 4,213 | 1,007 |

The burst itself can pay for it: of the third, 171 reads were answered within their 5 s instead of 1,458, probably because they are now large reads.

## The costliest reads

`TestCostlyReadsOnProcesses`, before the fixes of K1910 and K1912, with two replicas. CPU is that of all processes for one read. Then 32 connections repeat it for 6 s, and many of those reads are refused or time out.
An ordinary client wrote and read throughout, and lost no read. In an earlier run, before K1850 to K1853 were fixed, it lost two beside the large feature rows.

| Read | CPU at a tenth, s | CPU, s | Gateway, MiB | Host, MiB | Slowest ordinary read, ms |
|---|--:|--:|--:|--:|--:|
| fetched-documents | 0.12 | 0.52 | 1369 | 336 | 84 |
| filter-values | 0.10 | 0.99 | 1120 | 475 | 415 |
| filter-walk-steps | 0.13 | 1.13 | 337 | 88 | 46 |
| filters-from-lists | 0.18 | 2.00 | 1129 | 903 | 79 |
| hidden-edges | 0.02 | 0.22 | 319 | 83 | 56 |
| large-feature-rows | 0.29 | 2.23 | 2124 | 482 | 288 |
| largest-k | 0.14 | 0.24 | 1943 | 286 | 178 |
| largest-page | 0.00 | 0.16 | 862 | 143 | 77 |
| most-terms | 0.03 | 0.07 | 316 | 301 | 44 |
| named-features | 0.06 | 0.13 | 2077 | 96 | 207 |
| oversized-response | 0.12 | 0.06 | 506 | 133 | 207 |
| own-documents | 0.25 | 1.18 | 392 | 214 | 84 |
| own-documents-with-lists | 0.05 | 0.35 | 372 | 180 | 47 |
| search-predicate-on-lists | 0.02 | 0.15 | 315 | 254 | 56 |
| session-token | 0.00 | 0.00 | 321 | 65 | 38 |
| walk-predicate-on-lists | 0.06 | 0.74 | 460 | 261 | 39 |
| walk-predicate-values | 0.01 | 0.06 | 767 | 69 | 21 |

## The main read

CPU of the gateway and the hosts for each read of features, a walk of two hops and a filtered search, in µs. Three alternating runs of 64,000 reads on 4 cores, before and after all of these fixes:

| Read | Before | After |
|---|--:|--:|
| Packed features, vector search | 60, 60, 63 | 58, 59, 59 |
| Named features, vector search | 65, 67, 60 | 61, 64, 63 |
| Packed features, keyword search | 133, 145, 127 | 131, 151, 143 |

The ranges overlap or favour the fixes. The keyword search may have become 5% slower.

## What remains

- A caller with fewer than 512 unanswered reads, or with many connections, starts no spare loop. Each of its reads can take the main loop about a millisecond.
- The spare loop takes reads only after its first confirmation, so the beginning of a burst still delays others.
- Large reads have a bound on their number, not on their bytes: 32 connections took a gateway to 2.1 GiB.
