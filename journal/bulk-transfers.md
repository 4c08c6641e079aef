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
