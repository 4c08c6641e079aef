# The comparison with PostgreSQL

**Problem.** Twice PostgreSQL's reads per core, on six cores, with the generator on two. The figures are in `docs/performance-workloads.md`: genpin needs less than
half the CPU time for a read at high rates, but **its highest rate with a p99 of 10 ms is about PostgreSQL's rate, not twice it.**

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
