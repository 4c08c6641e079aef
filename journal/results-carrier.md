# The carrier's load on real machines

## Questions

One machine of 32 cores cannot answer these: 150 million customers need 250 GB of disk and 16 machines' memory, its processes talk through
shared memory, and it cannot lose power.

1. Does one site of 16 machines with 8 cores hold `carrier` for 10 minutes? Where does the time of the load and of a read go?
   A first, short run with 20 million customers raises the read rate until it fails. It finds the bottlenecks and gives the smaller of two sizes. The full size follows after the fixes.
2. Do three sites with 10 million customers survive the power loss of the leaders' site with at most 2 unavailable seconds?

Beside the 16 machines, the first question needs load generators, and machines whose disks hold the backup location.

## The machines

Virtual machines with 8 cores of an AMD EPYC Zen 5, 32 GiB, and two disks of 24 and 8 GiB, on shared hosts. Their traffic passes through a user-space tunnel, which uses their own cores.
Idle, a round trip between two took 1.4 to 5.9 ms at the median and 5 to 36 ms at p99, by machine. Sending to four others at once, a machine reached 196 to 686 MiB/s (median 435). A disk wrote 0.75 to 3.6 GB/s.
**The hosts withhold CPU time:** up to 5 of a machine's 8 cores, for minutes, and from different machines in turn. The runs had no TLS.

The 16 machines run 6 gateways (m0 to m5), 8 feature hosts (m0 to m7), 4 graph hosts (m8 to m11), 4 document hosts (m12 to m15), 3 coordinators, and 4 outbox sets on the small disks of m0 to m11.
Six further machines generate the load, and others serve the backup location with SeaweedFS. The vectors travelled as 16-bit values, which changes them by 1.5 × 10⁻⁵ at most.

**Method.** Every machine recorded `/proc/stat`, its network and disk counters and each process's CPU time once a second, and its nodes' metrics every 5 s. A further client sent 200 traced reads a second of the profile's mix, and
joined its own times with the gateways' spans. *Sending* is all CPU time outside genpin's processes: the tunnel and the kernel's work for it, and on a few machines an S3 proxy.

## First run: 20 million customers, at `6abb661f`

One run, with 180,000 events/s throughout and steps of 45 s. No answer was wrong, and recall was 0.97.

| Offered reads/s | Answered | Failed | p50 ms | p99 ms | Round trip p99 ms | genpin's cores; of which documents |
|--:|--:|--:|--:|--:|--:|--:|
| 10,000 | 10,000 | 0 | 19.7 | 64 | 24 | 21; 9 |
| 20,000 | 19,400 | 3.0% | 114 | failed | 30 | 29; 16 |
| 30,000 | 29,100 | 2.9% | 50 | failed | 29 | 37; 22 |
| 45,000 | 37,300 | 17% | 141 | failed | 76 | 40; 24 |
| 60,000 | 40,200 | 33% | 205 | failed | 27 | 41; 24 |

### Where the time went

| | Took | Limit | Half / 90% / last | Until then: computing / sending / disk / withheld / idle | Why the last were last |
|---|---|---|---|---|---|
| **Initial load** | 152 s | 24 s | | | |
| Appending | 88 s | | All together, as workers share the streams' pace | Outbox and store machines 29 / 12 / 3 / 14 / 42% | The first 30 s are the 5 million documents. Later the archive took 260 MB/s, and the outbox's disks reached their reserve |
| Applying, 16 hosts | | | 89 / 109 / 109 s | Graph machines 37 / 13 / 3 / 14 / 33% | Three graph hosts: more work (2.3 to 2.8 cores against 0.7), on machines that they share with outbox nodes |
| Training and building the index | 44 s | | All four at 152 s | | It starts only when the cluster opens, and one host trains while 15 machines wait |
| **A read at 10,000/s** | 18.6 ms; slowest 1% 75 ms | 8.8 ms | | Document machines 30 / 9 / 0 / 5 / 57%; the others 13 / 15 / 2 / 17 / 53% | |
| Client to gateway and back | | 2.2 ms | 2.4 / 4.1 / p99 10 ms | | |
| Features | | 2.2 ms | 3.3 / 12 / p99 29 ms | | |
| Search, with bodies | | 2.3 ms | 6.4 / 13 / p99 40 ms | | It waits for the slowest of four hosts |
| Walk | | 6.6 ms | 13.9 / 28 / p99 65 ms | Waiting for round trips; a graph host computes 40 µs of it | Last in 77% of all reads and 70% of the slowest. The gateway whose machine lost 4.3 cores had 3% of the reads and 27% of the slowest |
| **A read at 60,000/s**, if answered | 133 ms; slowest 1% 349 ms | 8.8 ms | | Document machines 77 / 8 / 0 / 3 / 12%; the others 18 / 15 / 2 / 23 / 43% | |
| Search, with bodies | | | 115 / 175 / p99 255 ms | Queueing for the document hosts' CPU | Last in 99%. The slowest host computed 87% of the time. Reads with a filter search after their walk, and were 72% of the slowest |

The load's limit: 33 GB on the links (20 million × 1,030 B, and 12 GB of documents) enter the outbox, go to two followers, to the hosts and to the archive. The 12 outbox machines send four of those copies, at 435 MiB/s each, in 24 s.
A read's limit is its sequential round trips at the idle median of 2.2 ms: one to the gateway, and three for the walk (customer, contracts, devices), which no host can shorten while it has a quarter of the graph.

**So:** at low load the machines wait for round trips, and a read takes 2.1 times its limit. At the target the document machines are busy, so they need less to do. Each did 137 µs of work for every search, and
12 to 19% of the searches were repeated after a wrong prediction of the generation. See [divided searches](divided-searches.md). With one replica a read also depends on every document machine: the errors at 20,000 reads/s came while the host withheld 3.4 cores from one of them.

## Second run: 150 million customers, at `efed3091`

Questions, written beforehand: does the full size fit and load within 20 minutes, what do cache misses and backups add to a read, and does a replica of all documents on each document host reach 60,000 reads/s?

The same layout. These machines were **Zen 3, without AVX-512,** and their hosts withheld little. One run, with steps of 100 s. No answer was wrong.

| | Took | Limit | Half / 90% / last | Until then: computing / sending / disk / withheld / idle | Why the last were last |
|---|---|---|---|---|---|
| **Initial load** | 694 s | 122 s | | | |
| Appending | 596 s | | | Feature machines 37 / 18 / 3 / 3 / 39%; graph machines 54 / 15 / 3 / 2 / 26% | 370,000 customers/s until the outbox's disks were full, and then 240,000, the rate of the archive. Leaders changed 1,054 times (K1191) |
| Applying, 16 hosts | | | 597 / 627 / 642 s | | The graph hosts, which need three times a feature host's CPU |
| Training and building the index | 54 s | | | | It begins when the cluster opens |

| Offered reads/s | Document replicas | Answered | p50 ms | What bound |
|--:|---|--:|--:|---|
| 30,000 | 1 | 28,200 | 166 | Document hosts at 6.1 to 7.1 cores, 220 µs a search on each |
| 45,000 | 1 | 30,100 | 240 | The same |
| 60,000 | 1 | 28,000 | failed | The same |
| 15,000 | Being added, 9 shards to each host at once | 13,300 | 195 | The copies and their indexing. Visibility p99 was 6.3 s |
| 45,000 | The last being added | 12,300 | failed | An effort of 51 for 90 s, because the full calibration was slow under overload |
| 60,000 | 4, but for two shards | 20,000 | failed | Searches still divided in two, 450 to 850 µs each, beside a training |

The data took 206 GB of disk after the load, and fitted the caches: 16.5 GiB on a feature host and 11.5 GiB on a graph host. So queries read nothing from disk, and features and walks took what they had at 20 million.
Everything that went wrong was in the document store, and four causes were bugs:

| Find | Effect | Fix |
|---|---|---|
| The smaller k of a divided search reached the calibration | Effort 39 instead of 29 | [A field of its own](divided-searches.md) |
| A quick calibration every minute chose cautious efforts | Up to four times the CPU for 8 s, and for 90 s once that had overloaded the hosts | [It keeps efforts that suffice](index-definitions.md#the-quick-calibration-was-a-periodic-overload) |
| Two new replicas found their peers busy, and replayed the archive from generation 0 | They never caught up, so searches stayed divided, and the outbox could not trim its logs | K1190 |
| Answers were 18 KB, because a client's cache turned over in 3 s | 130 MB/s from each gateway | [A full cache admits a body at its second use](client-document-cache.md) |

The backup location was nearly full at the end. Shards 0 to 5 had written their first backup while they were still empty (K1113).

## Three sites

See [the runs](results-sites.md) and [the phases of a failover](site-failover.md). The second run's question was whether the fixes of the first one's finds bring the loss and the return together below 2 unavailable seconds. They do.

## Third run: 150 million customers, with replicas of the documents

Question, written beforehand: with those fixes, and six machines that each have all documents, does the full size hold 60,000 reads/s for 10 minutes beside backups?

The code is that of `df7412a8`, and the layout that of [`carrier.yaml`](../deploy/benchmark/carrier.yaml): 7 gateways and feature hosts, 3 graph hosts, 6 document hosts, 3 outbox sets. **That is not the profile's one replica.**
The machines were Zen 4, with AVX-512. Their hosts withheld 8 to 19% of each group's CPU, and 47% from the worst machine. They did so from the workers too, which ran 30 ms late at p99, so **the run is invalid.** It is one run.

**It missed the target.** It answered 59,100 reads/s, with 508,802 errors in 36 million (1.4%) and 312,607 more in the warm-up. 193 errors were timeouts, and the rest `OVERLOADED`. 545 of the 600 seconds had none. The p50 was 67 ms, and the p99 of the median second 203 ms, where
the target allows 264 (5 ms + 5 × 51.7). All 38.9 million answers were right, and recall was 0.98. Visibility p99 was 430 ms. genpin used 48 cores, 27 of them for documents. Backups of all three stores, compaction, 20 calibrations and one retraining ran meanwhile.

| | Took | Limit | Half / 90% / last | Until then: computing / sending / disk / withheld / idle | Why the last were last |
|---|---|---|---|---|---|
| **Initial load** | 1,133 s | 163 s | | | |
| Appending | 991 s | | | Feature machines 20 / 9 / 3 / 17 / 50%; graph machines 47 / 10 / 3 / 11 / 28% | Waiting: the outbox's 8 GiB disks let it run only as fast as its slowest reader, a graph host or the archive. Leaders no longer changed |
| Applying, 16 hosts | | | 994 / 994 / 1,039 s | | One graph host, whose machine also had an outbox leader |
| Training and building the index | 95 s | | | | One host trains, and then each of six builds the whole index |
| **A traced read at 60,000/s** | 59 ms; slowest 1% 390 ms | 8.8 ms | | Gateway machines 29 / 17 / 2 / 18 / 35%; graph 23 / 12 / 2 / 19 / 44%; documents 57 / 6 / 1 / 8 / 29% | |
| Client to gateway and back | | 2.2 ms | 7.1 / 16 / p99 56 ms | An answer had 13 KB, and a gateway machine sent 170 MB/s | |
| Features | | 2.2 ms | 10 / 25 / p99 58 ms | A round trip under this load | |
| Walk | | 6.6 ms | 39 / 82 / p99 154 ms | Three to four such round trips. 260 disk reads/s on a host | Last in 74% of the reads. Every walk needs the machines with the one replica, however slow their hosts make them |
| Search, with bodies | | 2.3 ms | 20 / 61 / p99 236 ms | About 400 µs of CPU, writes included | Last in 91% of the slowest 1%: queueing at the document hosts |

Both loads' limits count four copies of 167 GB that leave the outbox's machines, 12 or 9, at the 435 MiB/s of the first run's machines. The round trip in the read's limit is also the first run's.

Afterwards the document hosts gave up all but one replica of each shard, with the load still at 60,000 reads/s. The gateways' counters then showed **27,300 answers a second** for 55 s. Those answers were not checked.

### Growth

| | 20 million | 150 million, second run |
|---|--:|--:|
| Initial load, s | 152 | 694 |
| Store hosts' disks; memory, GB | 50; 58 | 206; 241 |
| CPU of feature hosts; of graph hosts, at about 29,000 reads/s | 3.7; 1.9 | 3.7; 2.5 |

The graph was compressed only in the second, and the processors differ. The cost of a read grew little with the customers, because the caches held them.

### What stands in the way

A typical read takes 6.7 times its limit, and the load 5.7 to 7 times.

1. **Calibration competes with reads (K1192).** It runs about 1,300 exact searches of a million documents each minute. The 21% of the seconds in or beside one had 47% of the errors, and the errors came in bursts of 2 to 6 s.
   Half of all errors, some of those included, came in the 100 s in which the hosts built a new definition. Neither was isolated. Both should run only on a host's idle time, and on one host at a time.
2. **Searches need whole replicas,** and six of the 16 machines. See [divided searches](divided-searches.md).
3. **Round trips took 10 ms instead of 2,** on machines that were a third idle. The tunnel and the withheld CPU cause that, but genpin multiplies it: three rounds for a walk, with no second replica to turn to. Keeping a customer's contracts and devices in its shard would make it one.
4. **Answers were 13 KB,** where one machine has 4. Each of seven gateways must send a body before it can omit it. Admission at the second use gave less than its model, which predicted 6 to 7.
5. **The load waits for its slowest reader,** because the outbox's disks hold only 20 s of it.
