# The comparison with PostgreSQL

**Problem.** Twice PostgreSQL's reads per core, on six cores, with the generator on two. The figures are in `journal/results-workloads.md`: genpin needs less than
half the CPU time for a read, but **its highest rate with a p99 of 10 ms is 1.1 to 1.4 times PostgreSQL's, not twice it.**

All runs were on four 8-core virtual machines whose hosts also ran other jobs. A context switch cost 50 to 70 µs. The p99 of one setting differed by up to 3× between
consecutive runs, so a single run below shows little. Runs are 10 s long.

## Where the time goes

At 26,000 reads/s on the fastest machine, with cuts every 5 ms, in µs a read: documents 64, gateway 37, outbox 12, feature and graph 9 each, coordinator 7.

- **Documents:** four fifths is the search, with cold caches. Alone it takes 45 µs.
- **Gateway:** about 1 core at any rate from 10,000 to 34,000 reads/s. System calls and wake-ups are about 35%, and finding and copying 20 cached bodies 20%.
- **Generator:** 1.2 to 1.6 of its 2 cores: the checker 35%, receiving 26%, building and sending requests 20%.

The p99 passes 10 ms while a third of the server cores are idle. A read crosses four or five rounds and about ten wake-ups, and waits in the run queue at each; PostgreSQL's
has two wake-ups. The generator's two cores add to it: in one run at 26,000 reads/s the gateway's own p99 was under 5 ms and the client's 10.4 ms. Logging slow reads showed clusters
of 100 to 200 ms at about each of the generator's collections, probably its sweep, and others in which every store was slow at once.

PostgreSQL's side is a closed loop, which hides queueing, and pgbench neither decodes nor checks. The comparison is therefore harder on genpin's latency than on PostgreSQL's.

## Changes, each by itself

| Change | Rate | Before | After | |
|---|---|---|---|---|
| Cuts every 20 ms instead of 5 | 24,000 | 176 and 188 µs; p99 22 and 430 ms | 156 and 170 µs; 18 and 41 ms | The default became 10 ms (17b50c4) |
| Gateway on 1 processor instead of 6 | 22,000 | 1.06 and 1.17 cores | 0.75 and 0.82 | Its weight was lowered (17b50c4), to 4 processors here |
| Generator sleeps at least 250 µs | 22,000 | 1.47 and 1.62 generator cores | 1.15 and 1.57 | Kept as `send_interval`, 200 µs (9a604b2) |
| Generator's time slice 100 µs | 28,000 | p99 39, 18, 32 ms; lag 4.2, 2.7, 2.8 | 10.5, 15, 15 ms; lag 1.8, 1.6, 1.4 | Kept (418d8cd) |
| Checker on one thread at idle priority | 24,000 | p99 10 and 34 ms at normal priority, every 2 ms | 17 and 39 ms | Kept (a861dce), but **no gain was shown** |
| Prefetch bodies before encoding (c6c5580) | 24,000–30,000 | `memmove` 12.2% of the gateway | 8.4%, and 1.2% to prefetch | Kept |
| Time slice 100 µs for the servers too | 28,000 | p99 10.5, 15, 15 ms | 29, 19, 30 ms | No |
| Rounds of 500 µs instead of 1 ms | 16,000 | 225, 226, 227 µs; p99 13, 13, 13 ms | 251, 248, 240 µs; 13, 18, 11 ms | No |
| Roles pinned to cores | 24,000 | p99 22 ms | 58 ms | No: four roles queued on one core |
| One processor for the small roles | 24,000 | 181 µs; p99 31 ms | 182 µs; 31 ms | No |
| Generator paced by a timerfd, with 3 processors | 28,000 | lag 3.5 and 2.6 ms | 3.8 and 11 ms | No |
| Generator's ballast 128 MiB instead of 1 GiB | 26,000 | p99 10.4, 12.7 ms | 9.7, 10.0 ms | Not changed: within the noise, and 32 MiB once gave 438 ms |

"And" joins single runs on two machines; commas join alternating runs on one. The changes marked "No" were settings or edits of a few lines, and were not committed.

Wrong guesses:
- That the checker's bursts caused the generator's tail. With no checking at all during the run, the p99 was 12 ms against 17, and 33 against 39.
- That `syscall.AllThreadsSyscall` would set the time slices (4d1ac34). It fails in a build with cgo, which `/proc/PID/task/*/sched` showed.
- That 10 s just after the load is typical. Such runs reached 24,000 to 26,000 reads/s at a p99 of about 10 ms; the final ones, a minute or more into the writes, reached 12,000 to 18,000.
  The round interval had also doubled by then, and the hosts' load varied, so the cause is not isolated. In one run of 130 s, slow periods lasted 10 to 20 s,
  had no checkpoint, and slowed the gateway and the generator's collections together, which points to the host.

Not tried: decoding responses into reused memory, which would remove most of the generator's 450 MB/s of garbage; an index for the body cache that can be prefetched (2% of all CPU time).

## The second measurement, at 52ba631

The first series (seven runs, two machines) gave 0.75 to 1.2× as a rate and 1.6 to 2.4× per CPU second. After the read path's changes we expected 20,000 to 30,000 reads/s, and
measured 14,000 to 16,000. The machine was slower too: PostgreSQL reached 11,600 to 14,500 reads/s, against 12,300 to 18,600 before.

**Is the generator the limit?** It is the first one. At 18,000 reads/s the client's p99 was 13 to 20 ms, and under 0.3% of reads spent over 10 ms in the gateway. But moving cores to it gained nothing:

| Server + generator cores | Runs | Highest rate with p99 ≤ 10 ms | At 20,000 reads/s: schedule lag p99; reads over 10 ms in the gateway |
|---|---|---|---|
| 6 + 2 | 3 | 14,000 to 16,000 | 2.9 to 22 ms; 1.6 to 9% |
| 5 + 3 | 1 (a second was stopped after 18 ms at 14,000) | 14,000 | 2.1 ms; 10% |
| 4 + 4, before 52ba631, 8 s | 1 | 12,000 | 0.4 ms; 6.6% |

Six server cores with a larger generator need a larger machine, and were not measured. The generator's profile is flat: about 30% checking, 15% decoding and allocation, 20% kernel.

**Page faults in the generator.** Its heap grew to the ballast's 3 GiB during the first rate, whose p99 was 113 and 145 ms in two of three runs, and 8 ms in the third. With the heap made resident
first, in huge pages (52ba631), the first rate had 4.5 to 9.5 ms in four runs, and 42 ms on another machine during 7% steal time. We also expected less CPU time from fewer TLB misses, and saw none: 1.57 cores before and 1.64 after, at 16,000 reads/s.

A second machine had 1.5 to 7% steal time and a p99 of 15 ms at 12,000 reads/s. We replaced it, and used the replacement only for the other workloads.

**Code or machine?** Several other workloads were slower than in the first series, so 858f5eb and 10ed2e8 alternated on one machine, three runs each:

| Workload | First series, another machine | 858f5eb | 10ed2e8 |
|---|---|---|---|
| Replicated ingest of 500,000 events/s: visibility p99 | 0.22–0.28 s | 3.4–7.3 s | 2.7–5.7 s |
| The same: read p99, ms | 51–61 | 100–158 | 170–195 |
| 50,000 devices in pages of 1,000, ms | 137–141 | 207–356 | 231–295 |
| A filter of 100 values, µs a read | 234–270 | 342–450 | 380–400 |
| HTTP/JSON, 64 callers, reads/s | 6,300–6,500 | 3,600–5,400 | 3,300–3,600 |

The machine explains most of it. Two differences may come from the code, and their cause was not found: the read p99 on a saturated machine, and the closed-loop HTTP rate, whose CPU time per read overlaps.
`BenchmarkBurst/reads=10000` failed with `OVERLOADED` in one of three runs at 52ba631, and in none of three at 10ed2e8, which changed the admission window.

## With enough cores for the generator

Two cores limited the generator before the servers, so both systems got 16 cores for their load, and the same six for the servers (Zen 3, `9e4b41a`, three alternating runs; journal/results-workloads.md).
genpin's p99 in ms, by offered rate:

| Run | Withheld by the host, cores | 12k | 16k | 18k | 20k | 22k | 24k | 28k | 32k | 36k | PostgreSQL's reads/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 1.4 | 50 | 101 | 13 | 47 | 126 | 13 | 14 | 25 | errors | 7,003 |
| 2 | 0.13 | 5.9 | 9.1 | 5.6 | 7.5 | 13 | 18 | 16 | 86 | errors | 11,832 |
| 3 | 0.14 | 9.2 | 9.3 | 12 | 17 | 12 | 24 | 9.5 | 17 | 77 | 9,908 |

The capacity is about three times PostgreSQL's, at 130 to 150 µs a read against 460 to 590. But p99 is not monotonic in the rate: a read passes through five processes several times, and an open loop counts every pause of
any of their CPUs against all reads that arrive during it. PostgreSQL's closed loop counts a pause against one read.

## PostgreSQL's index for real vectors

For `debian` (80,000 × 300, `halfvec`), each index got the smallest search parameter with a recall@20 of 0.95. Timings on the shared machine differed by less than its noise, so the settings were ranked by buffer accesses,
which are most of pgvector's cost. A read carries a sixtieth of an insert.

| HNSW `m`, `ef_construction` | `ef_search` | Accesses a search | An insert | A read |
|---|--:|--:|--:|--:|
| 8, 200 | 72 | 894 | 2,366 | 933 |
| 12, 100 | 48 | 804 | 2,025 | 837 |
| 12, 200 | 40 | 746 | 3,279 | 800 |
| 12, 400 | 38 | 759 | 5,632 | 852 |
| 16, 64 | 38 | 780 | 2,189 | 817 |
| **16, 100** | 34 | 742 | 2,716 | **787** |
| 16, 200 | 30 | 723 | 4,154 | 792 |
| 24, 100 | 26 | 797 | 4,430 | 870 |
| 24, 200 | 22 | 738 | 6,022 | 838 |

IVFFlat, which wins on the synthetic topics, needed 48 of 1,000 lists or 64 of 2,000, and took 4,100 to 4,800 µs a read against 1,300 to 1,800. Binary quantization with re-ranking was not tried.
With the synthetic vectors, 12, 18 and 24 connections gave 12,200, 14,300 and 11,200 reads/s (one run each), so the comparison uses 18.
