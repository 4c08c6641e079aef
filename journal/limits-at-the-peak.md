# The peak on real embeddings, and reads during repairs

**Problem.** `d64f3d93` failed a quarter of `local-real`'s reads while a third of the machine was idle, and answered 11,400 of `assistant`'s 30,000 a second. Reads also failed beside cold disks and a rebuilt site.

Unless they say otherwise, the figures are from an Emerald Rapids with 32 virtual CPUs, of which other work used 12. They have a million MiniLM vectors and `recall=0.95`.
[Where the time goes](where-the-time-goes-one-machine.md) has the tables, and [the speed of repairs](repair-speed.md) the rebuild and the restore.

## The collapse was already gone

It had three causes, all fixed after that release: [the lock of the client's cache](client-document-cache.md#the-lock-that-limited-a-process-k1100), passes that were [divided only once](search-scheduling.md#one-queue-for-all-cores),
and bodies that waited for the searches of their message. Filtered reads made all three worse, because they return rare documents. Which of them weighed most in the release was not separated.

**Wrong guess:** that the queueing was back. `local-real` had a p50 of 18 ms on 12 cores, and 30,000 errors in its warm-up. A trace showed four goroutines runnable in each document host. The machine had 70 runnable threads of other programs,
and a nice level counts only within a session. On 20 CPUs of its own, the same code answered 34,000 reads/s on 81% of them at a p99 of 12 ms, and 19,000 at 3.3 ms.

**Wrong guess:** a convoy on the tails' `RWMutex`. It had 11% of the scheduling delay beside that other work, and 2% without.

## The assistant's filter

Its predicate matches under 1% of the documents. Half of a search went into finding those: each comparison cleared, filled and intersected a bitmap of 125 KB in scalar code, and each range set 16,000 bits one by one.

These are shares of a document host's CPU profile at 30,000 reads/s, times its CPU µs a read. One run each, beside other work that made equal code differ by a quarter.

| Change, each added to the one above | Filter | Listing the matches | Sketches | All of a read |
|---|--:|--:|--:|--:|
| Before | 197 | 47 | 63 | 473 |
| One pass over all bitmaps, in AVX2; a sampled count; listing without branches, in Go | 109 | 40 | 77 | 430 |
| A cache of frequent ranges; listing in AVX-512; no division for a sketch's address | 46 | Under 16 | 71 | 334 |

- **One pass.** A predicate becomes an intersection of unions of bitmaps, and a kernel reads them all together. The rows that are in lists go to one scratch bitmap for each union.
- **The cache** saves the 64 µs of two ranges. It needs a bound that has a 64th of its column's uses, as `assistant`'s 20 dates do. **Searches whose bounds all differ gain nothing from it.** It is keyed by the position in the column, so a bound
  that follows the clock still hits until a document crosses it.
- **Listing without branches in Go gained little.** I had counted mispredictions, but beside a busy sibling thread the instructions are the limit. Machines without AVX-512 have only that version.

| Rejected on paper | Why |
|---|---|
| Take the next checkpoint's superset, and test only the finalists | A narrow window of two bounds would match 23 times too many rows |
| More checkpoints | They take 16 B a row and column already |
| Number the rows by one label, so that a filter reads 4% of each bitmap | It is near the roofline, but needs the choice of that label, and a second copy of the sketches |
| Cache whole lists of matches | It would gain only as far as hot customers repeat |

Three smaller changes:

| Change | Its own gain |
|---|---|
| A scanner instead of a regular expression for times | That was 3.4% of a gateway's profile, and it also ran for each written time |
| Clone only the comparisons that take values from the walk | That was 2.7% of the same profile |
| Gather a block's 16 bits of the filter with AVX-512 | Alternating in one process: 636 → 504 µs at 7,800 matches, 402 → 338 at 31,000, and 431 → 415 at 188,000 |

The same run timed both plans. They cross between 7,800 and 15,600 matches, so the threshold of 12,000 stays. A prefetch of each finalist's first list, and scratch memory in place of four allocations, were not measured alone.

## Faults of huge pages in the loop

From second 7 to 15 of a cold gateway, the p99 of `local-real` was about 10 ms instead of 4 or 5, in three runs. The gateway's memory grew by 17 MB/s then, but it did so afterwards too. The difference is that its first 512 MiB have
huge pages, of which only 256 were faulted in beforehand. A fault of 2 MiB takes milliseconds in a virtual machine, and stops a loop.

The rest is now faulted in ahead of the cache. The same seconds then had 5 to 7 ms, in one run. I had first suspected the calibration, which ends at second 6.

## A cold disk

**A replica beside a warm sibling gets only what it can take.** With two replicas of 3 million customers at 15,000 reads/s, a restarted graph host got 4 to 26% of the walks in its first seconds, and 40% after eight. Its four restarts, and one of a feature host, failed no read.
The worst second of each had a p99 of 8 to 303 ms. In the three that were sampled, it was the catch-up, whose 22,000 to 44,000 reads a second shared the one device with the sibling. Nothing was changed.

**A whole cluster that starts cold at the peak still refuses reads.** These are disk reads a second in `local-disk`, with 8 million customers:

| Second | Documents | Graph | Features | Writes | The device | Reads answered |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 30,200 | 7,200 | 1,500 | 11,500 | 51,000 | 3,000 |
| 3 | 16,800 | 19,300 | 4,200 | 8,700 | 55,200 | 9,800 |
| 5 | 3,400 | 28,300 | 6,300 | 5,400 | 54,700 | 15,900 |
| 10 | 900 | 28,500 | 7,300 | 5,100 | 52,300 | 20,500 |

The device is saturated throughout, at 4.5 ms a read; it gave 45,000 to 86,000 a second in other runs. A cold gateway first needs each of the 100,000 bodies once, and the document host's cache holds a quarter of them.
After that a read needs 1.75 blocks and falling, so the peak needs over 60,000 a second with its writes.

| Option | Result |
|---|---|
| Queue instead of refusing, until 90% of the timeout | Tried, in the run above. At 20,000 reads/s with 2 million customers: 44,000 errors instead of 68,000, and 9 s of backlog instead of 7. Not kept |
| Keep the shared bodies in memory, or in the page cache | It would remove the first 90,000 reads, by using memory that `cache_size` does not grant. Not built |
| Cache bodies without their vectors | The cache would hold 60% of them. It needs a second cache, or another format. Not built |
| Read ahead | The cache cannot keep what is read until a gateway asks for it |
| Send a cold gateway the corpus in one stream | It is the cheapest in reads, but a new call, and no use for a corpus above the gateway's cache. Not built |

## `erase_entity`

The event's generation cannot be published before each graph shard has been scanned, and no later one before that. [Moving the scan before the log](erasure.md) was rejected earlier. K1039 stays open.

## Results

Three alternating runs against `d64f3d93`, all of them given, and none with a violation. The machines' hosts withheld the cores in brackets, if that was at least one.

| Row | `d64f3d93` | Now | Verdict |
|---|---|---|---|
| `local-real` at 30,000/s: errors, with the warm-up's; p99 ms | 17,860; 406. 20,227; failed. 41,358; 762 | 0; 19. 0; 483. 0; 688 | No error and the recall (0.98) are met. The p99 is **missed** |
| At 45,000/s: answered; p99 ms | 32,273; 33,240; 33,398 | All; 28. All; 78. All; 14 | Met |
| `assistant`: answered; p99 ms | 20,309; 22,145; 23,842 | All; 16. All; 24. All; 70 [2.6] | No error is met. The p99 is **missed** |
| Cold `local-disk`: refused | 184,726; 209,782; 136,386 | 100,518; 150,824; 126,775 | **Missed**, [by the disk](#a-cold-disk) |
| `site-loss`: refused | 271,736 [6.7]; 0; 0 | 7,405; 0; no result | **Not shown.** The first had a generator 9.5 ms late, and the third timed out while cores were withheld |
| A document move: errors; worst second's p99 ms | 0; 8.7, 4.8, 4.2 | 0; 4.1, 30.7, 4.8 | Met, and the old code met it too |
| Export: worst second's p99 ms | 95, 110, 96 | 10, 13, 14 | **Missed** against the median second's 2.2. The worst second without an export has 13 to 19 |
| Split: the same | 95, 100, 90 | 34, 12, 24 | **Missed** against 2.4 |
| `local`: p99 ms; cores | 2.4, 3.6, 2.3; 8.3, 7.8, 7.9 | 2.6, 1.8, 1.9; 7.8, 7.8, 8.1 | No slower |

The first three rows are of `1c5c4a87` on 32 cores of an EPYC with a million customers, and the next two of `88d821df` there. The others ran on 20 CPUs of the Xeon, `local` with 500,000 customers.
A tester (a model) compared 7,500 exact searches with those of `d64f3d93`, and found them equal. [The rebuild and the restore](repair-speed.md) have their own entry.

An earlier series, of `0857d477`, met a disturbed host:

| | `d64f3d93` | `0857d477` |
|---|---|---|
| `local-real` at 30,000/s, answered | 25,524 [8.6]; 19,598 [3.6]; all, at a p99 of 664 ms | 25,500 [8.0]; 29,386 [6.6]; all, at 7.2 ms |
| At 45,000/s | 30,406 [4.1]; 19,451 [5.1]; 33,038 | 36,055 [3.7]; 43,191 [2.8]; all, at 315 ms with a late generator |
| `assistant` | 18,713 [2.1]; 23,450; 19,332 | 20,912 [4.3]; all, at 24 ms; all, at 16 ms |

**What stands in the way.** `assistant` keeps two thirds of the machine busy with 5 threads runnable beside 10 idle CPUs, and its slowest reads are late in [every phase](where-the-time-goes-one-machine.md#after-the-changes-for-the-peak).
Another AVX2 kernel for the sketches could gain at most 55 of its 334 µs, and was not written.
