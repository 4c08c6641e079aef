# Searches right after a load

**Problem.** `local-wide` (200k × 768) refused 23 to 43% of its reads 2 s after the load. A profile showed the cause: 68% of the host's CPU time was in the int8 panel kernel,
because no trained layout covered the rows. Training is four passes over all pairs of a row and an anchor. One goroutine had not finished them 15 s after the load, in competition with the searches that it was to relieve.
`local` had the same defect for 2 s. A restart, a restore, a move and a backfill all leave that state.

Figures are from a Zen 5 virtual machine that other programs were using. Cluster runs have one replica, 50,000 customers and no warm-up.

## Options

| Option | Why not, or why |
|---|---|
| Store the layout in checkpoints | Helps neither a first load nor a backfill, and adds a file format |
| Stall every insert while the merges are behind | Live writes would wait for seconds of training |
| **Train on all processors, before the data becomes readable** | For a start, a restore and the end of the initial load, when nothing is searched yet |
| **Slow only bulk inserts** | For a backfill or a move, when the host is serving |

## Before the data is readable

The shard waits for the merge, for at most 10 s. After that slow answers are better than none.

| `local-wide`, 5,000 reads/s, AVX2, 8 CPUs, one run each | Load | Refused | Document cores |
|---|--:|--:|--:|
| Before | 5 s | 46,301 of 75,000 | 5.2 |
| After | 9 s | 0 | 1.9 |

With two replicas and VNNI on 16 CPUs, one replica was killed and served again 6.7 s after its start. No read failed, and the p99 of each second after its return was 4 to 11 ms, as before the kill.
While it loaded and trained, which takes every processor of the shared machine, three seconds had 12 to 25 ms.

A basis for 50k × 1,536 still takes 11 s, half of it in the Gram-Schmidt process, which is sequential.

**The first second of reads is still slow** (a p99 of 40 to 200 ms with wide or real vectors). The host's profile of that second is its usual one. I suspect the gateway's empty document cache, but did not confirm it.

## How many workers

I first gave a background merge a worker for each 32 MB of codes. That spends cores whether or not anything waits, and too few on a minor merge during a backfill. Now a merge starts alone and gains a worker for each 100 ms that searches have
spent on unmerged rows. With 50,000 writes/s beside 5,000 searches/s at 100k × 128, the p99 went from 58 and 16 ms to 8.1 and 8.5. At 768 dimensions both rules were overloaded (1.3 to 5 s), on CPUs that were shared.

## Pacing bulk inserts

`BenchmarkBackfill` replaces 100,000 rows as fast as it may, beside 5,000 searches/s, on 8 CPUs. Three runs each; the first two rules alternated.

| Rule | 128 dimensions: p99 ms | Rows/s | 768: p99 ms | Rows/s |
|---|---|--:|---|--:|
| None | 2.5, 4.0, 3.8 | 312–372k | 27, 60, 54 | 59–80k |
| Only once a minor merge is overdue | 2.1, 4.1, 5.1 | 206–279k | 4.8, 3.4, 5.5 | 37–45k |
| **Whenever the index is being searched** | 1.6, 1.9, 1.8 | 46–55k | 2.0, 2.2, 2.2 | 11–13k |

The interval between inserts is proportional to the unmerged bytes, up to 100 µs. The second rule lets the writer burst after every merge, and the searches of training would trigger it during a restart. The third costs a backfill up to 85% of its rate,
and keeps reads within their target, which comes first. A chunk can have 32 MiB, so a shard delays one generation by at most 50 ms; the sequencer's window (`backfill-pacing.md`) turns that delay into a lower rate.
No cluster run has backfilled documents under load.
