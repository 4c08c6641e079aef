# Disk interference

## Problem

Five-minute runs of `local` had a visibility p99 of 219 to 291 ms, although the slowest transaction of a typical second took 50 ms. The first suspects were checkpoints and backups as such.
The block device's counters, sampled every second beside a run, showed something else: in each stalled second the device discarded 4 to 7 GB, and its flushes fell from 1,700 to between 450 and 1,000.
The file system was mounted with `discard`. Once both feature shards had a new backup, they removed their oldest (1.7 GB each), and three outbox nodes trimmed five logs each.

A profile of the same run showed a second cost. A whole core went to the first touch of new pages in the page cache, which grew by 100 to 300 MB/s with logs and backups that nobody reads.
On a virtual machine such a page can cost a fault in the hypervisor.

## Options

The runs are single ones at full size, and other work shared the machine.

| Option | Result | |
|---|---|---|
| Remove at once | Stalls of 180 to 270 ms; visibility p99 85 ms in this run | |
| Truncate each file in steps, at 512 MiB/s for each log, in the caller | Stalls of 180 to 330 ms remained: 15 logs and the backups together still discarded 3 GB/s | Rejected |
| The same, with each batch spread over 15 s (c42ce00) | A backup was reported only after the old one was freed. `empty-disk` at full size then waited over 3 minutes for a trim, and failed | Rejected |
| Unlink at once, and truncate in the background at one rate for the process: 40 MiB/s, or the backlog in 10 s | The figures in docs/performance.md | Kept |
| Evict synced data from the page cache, 1 MiB behind the writer | The page cache stays at 7 GB instead of 50; page allocation falls from 1.0 core to 0.03; 4,775 reads refused in the warm-up before, none after | Kept |
| Recycle segment files instead of deleting them | Not built: it keeps the peak disk use allocated, and does nothing for backups | |

Truncation would damage a copy that somebody else holds, such as an operator's hard link or a replica that is restoring. So a file is truncated only if it has no name left
and the kernel grants a write lease, which proves that no other descriptor is open.

Eviction has a price and a benefit: a restart reads its files from the disk, and so do the verification of a backup and the scrub of a Raft log, which used to see only the cache.

## Checkpoints that saturate the disk

`empty-disk` at full size failed the same way again after the removal had moved to the background, so that wait was at most part of the cause. The schedule sets `checkpoint.interval` to 10 s. All 32 replicas
then wrote checkpoints without a pause, 0.6 to 1.1 GB/s in all, the device spent 95% of its time in flushes, and the feature shards did not finish two backups in 3 minutes.
Age now makes a checkpoint due only after nine times the duration of the previous one. The rule on the log's size is unchanged, so disk use stays bounded. With the default interval it acts only on a checkpoint of over a minute.
