# Bulk transfers: the initial load, shard copies and restarts

The machines are those of `journal/results-many-machines.md`. Every figure is one run.

## The initial load with one outbox set

**Problem.** `full` needed four outbox sets, and took 363 s with them. With one set and 8 million customers the load ran at 47 MB/s, which is 21 minutes for all of `full`.
The leader used 3 of 7 cores and sent 201 MB/s; its followers were nearly idle.

**Roofline.** A plain TCP test gave 34 to 181 MB/s for one connection, and 100 to 340 MB/s for a machine, both directions together. A disk writes 240 to 300 MB/s. For each byte of log the leader
received 1.2, sent 2 to its followers, about 1 to subscribers and 1 to the archive. All three nodes together must move about 505 GB, so even with perfect balance on the best machines that is 510 s without compression.

| Data, in blocks of 256 KiB | S2: ratio, MB/s | zstd level 1: ratio, MB/s |
|---|---|---|
| Outbox log | 0.67, 681 | 0.55, 168 |
| Feature log (random floats) | 0.93, 643 | 0.77, 157 |
| Graph log | 0.30, 461 | 0.22, 117 |

zstd would be slower than one connection, so S2 it is.

| Change, each added to the one above | Load, MB/s of log | Archive, MB/s sent | Limit |
|---|--:|--:|---|
| Before | 47 | 15 | The leader's link |
| Frames of 256 KiB or more are compressed; the leader refuses subscribers until the cluster opens; a follower writes the archive, compressed | 144 | 23 | The leader's link and CPU (5.8 of 7 cores) |
| Segments of 32 MiB in parallel parts of 5 MiB, prepared during the previous upload | 170 | 55–70 | The same |

The three changes of the second row were not measured apart. By their bytes, compression gives 1.5 times and the other two 2 times.

- **Compression is in the transport,** not in the log's entries, so the stored format stays and an old peer simply declines it. The price is that each hop compresses again: 8% of the leader's CPU.
  A generation of ordinary traffic is below the threshold.
- **Uploads of segments do not overlap.** That would be simpler and faster, but trimming and backups rely on an archive without gaps.
- **A first version let a lagging follower write too,** because it checked only the health of the candidates before it. A writer must now serve itself, and the leader writes if no follower does, which matters when all disks are full.
- **Not built:** leaders of several partitions spread over one set (by arithmetic no better, and each partition costs a round for every cut), and decoding events without allocation (half of the leader's CPU, but the link binds at the same rate).

## A drain at 24 MiB/s

Shard copies were HTTP/2 calls, so all copies between two hosts shared one TCP connection, and the TCP test shows pairs of machines at 34 MB/s. **Wrong guess:** the pacer, whose longest pause of 10 ms for 256 KiB
happens to give 25 MiB/s. Each copy is now a compressed direct stream of its own.

## Restarts

The disk reads at over 3 GB/s. One goroutine read the log, verified it and handed out its records, and 34% of a feature host's samples were in the kernel's clearing and copying of pages for the page cache.
Three segments are now read in parallel and evicted afterwards. Restarts in a row, with an empty page cache:

| Host | New | Old | New |
|---|--:|--:|--:|
| Graph, 4.7 GiB, 8 cores | 9.9 s | 16.7 s | 8.3 s |
| Feature, 3.6 GiB, `GOMAXPROCS` 2 | 10.0 s | 13.5 s | 7.7 s |

What remains is the engine's inserts, at 500 to 680 MiB/s. A first touch of memory costs a fault in the hypervisor, so the first restart of a machine is the slowest.

At full size and beside the load, a graph host replayed 24 GiB in 62 s on 8 busy cores, and a feature host 13 GiB in 31 s. So 500 MiB/s is still missed. The profile is flat: decoding 8%, the stripes' locks 8%,
the kernel's pages 12%, and the rest in the index and the trees. A checkpoint loads faster than a log, but none had been written.

## All of `full`

| Outbox | Load | Limit |
|---|--:|---|
| One set, links of 38 and 56 MB/s from its leader | 761 s | The faster link, which carries 40 GB |
| One set, links of 220 MB/s | 488 s | 175 MB/s for 4 minutes, until the disks were at their reserve; then the archive |
| Two sets, links of about 200 MB/s | 274 s | Not examined |

**The tunnel limits each pair of machines,** not each connection: six uploads to one S3 server shared 45 MB/s and retransmitted a fifth of their data. That explains the drain too, which my change therefore did not
speed up between such machines: two shards came at 27 MiB/s each from one host, and two at 80 from the other. Choosing the faster source by measurement is not built.

One set cannot reach 300 s here. Its leader moves 130 GB, which takes 370 s at 350 MB/s.

**A load that outruns the archive** waits at the disk reserve and then continues. A test with small disks and a capped backup location showed producers sending their windows again every 20 ms, 170 MB/s into each node.
They now back off to 1 s; the gain was not measured alone. Leadership also moves back and forth as the disks cross the reserve, 25 times in the run above. That cost no append, and was not changed.

## The carrier's load

The target is 125,000 customers/s. These counts are from 1.5 million customers in the shape of `carrier`, on one busy machine.

| For each customer | Amount | At the target |
|---|--:|--:|
| Log: features 900, graph 620 | 1,530 B | 190 MB/s |
| The same on a link, or in the archive | 1,030 B | 128 MB/s |
| Leaves a leader: 2 copies. The follower that archives: 1.5. The other: 0.5 | | 256, 192 and 64 MB/s, divided by the sets |
| CPU of the leader; the archiving follower; the other | 37; 12; 6 µs | 6.8 cores |
| CPU of the graph hosts; the feature hosts; the loader | 33; 20; 17 µs | 8.8 cores |

**The limit.** With links of 100 MB/s, one set reaches 48,000 customers/s, and the target needs three sets. More partitions in set 0 do not help, because they all lead on the sequencer's leader.
On one machine, `local` writes three outbox logs, two hosts' logs and the archive, which is 8.7 KB a customer. Its 66,000 customers/s are then 570 MB/s, on a disk that sustains 300 to 600. So that figure is the disk's, and the code was not changed for it.

**On 16 machines** of 8 cores with four sets, the load made 290,000 customers/s (20 million, Zen 5) and 370,000 (the first quarter of 150 million, Zen 3). Over 55 s of the second run:

| Machines | Computing, of 8 cores | Waiting for the disk | Idle | Sent, MB/s | Written, MB/s |
|---|--:|--:|--:|--:|--:|
| A set's leader, and a host | 5.4–6.8 | 0.1–0.2 | 1.0–2.4 | 177–202 | 215–268 |
| A follower that archives, and a host | 4.3–5.8 | 0.2–0.6 | 2.0–3.0 | 108–128 | 223–267 |
| The other follower, and a host | 2.9–5.0 | 0.3–0.5 | 2.5–4.4 | 45–82 | 236–280 |
| A document host | 0.1 | 0 | 7.9 | 0 | 1 |

The leaders' machines are the busiest. The archive is slower than the load: 260 MB/s in the first run, into one S3 server. So the outbox disks of 8 GiB
filled, and the rest of the 150 million ran at 240,000 customers/s: 585 s for the appends, and 694 s in all. The tail of the first run was 20 s in which the hosts applied the rest, and 44 s of training the index.

| Change | Gain |
|---|---|
| A closed cluster's leader admits a twentieth of its spare disk space a second ([K1191](bugs/bug-k1191-leaders-move-at-the-disk-reserve.md)) | On real processes with outbox disks of 500 MB, one run each: 0 handovers instead of 6, but **76 s instead of 32** for 700,000 customers. A set loads at most a thirtieth of its spare space a second, which is 240 MB/s for 8 GiB |
| A replaced writer of the archive stops ([K1110](bugs/bug-k1110-two-writers-upload-one-backlog.md)) | In its test, 25 generations took 39 in uploads before |
| Each loader has equally many streams on each partition | Not measured. Three loaders had 1, 2, 3, 3, 2 and 1 streams on six partitions |

The rate is proportional to the space because a node learns of the archive's progress only every 10 s. A fixed threshold would stop the producers for that long, and they replace a call that is silent for 2 s.

**Not built.** 72% of a leader's samples decode events into messages and encode them again; converting the wire format directly would save most of that. Compressing an entry once, in the log, would save a third of every
log's disk writes. Neither raises the archive's rate. Backups are not compressed, although S2 leaves 0.3 of the graph.
