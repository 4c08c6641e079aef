# K1378: a named snapshot made a `disk` host run out of file descriptors

**Found by** a tester (a model), on real processes.

**How it showed.** Under a snapshot the host exited with `too many open files`, and again after each start.

**Cause.** Each flush writes a history segment for each shard, and the engine kept every segment open. A terabyte of data segments would have reached the systemd unit's limit too.

**Fix.** The engines of a host share an LRU cache of open files, at first with half of the process's limit. A read opens a segment again if it has to, and holds at most 128 files at a time.
A segment is closed for good before its file is removed, so a late read starts again, and does not take the missing file for damage.

| Option | Result |
|---|---|
| Merge history segments | The trees point into them, so it rewrites every key with history. It does nothing for data segments |
| Count files in the history budget | A snapshot would fail with a few MiB of history |
| **Cache the descriptors** | Chosen, and the only one built |

**Cost.** Two uncontended mutexes for each file of a batch of disk reads, which was not timed. Reads from the block cache do nothing more. The number of files still grows with a snapshot's age.

**Tests.** `TestOpenFilesDoNotGrowWithTheHistory` and `TestDiskEngineWithOneCachedFile`. The tester's script, with a limit of 2,048, then had at most 1,060 open files.

## K1911, K1951: concurrent reads held files beyond the cache

**Found by** a tester (a model) of this fix. With a limit of 1,024 descriptors and 1,500 segments, 64 readers of a snapshot ended both replicas within 0.4 s: a commit could not open its segment.
Another tester showed that a host with 128 shards and 2,000 segments could not start (K1951). That script passes with this fix too.

**Cause.** The bound of 128 files was for each read, and a host runs up to 2,048 reads.

**Fix.** A file that is being read takes a permit of the host's semaphore. A read waits only for its first permit, and reads the files for which it got one before it asks again, so there is no deadlock.
The cache has a quarter of the limit, and the permits an eighth. They also bound the `io_uring` descriptors.

**Cost.** Two more mutex operations for each file of a batch, which were not timed. Reads wait for each other beyond 8,192 files at a time with the systemd unit's limit, and beyond 128 with a limit of 1,024.

**Test.** `TestOpenFilesDoNotGrowWithTheHistory` has 16 concurrent exports, which held 1,352 files without the permits, and may hold 24. The tester's script has at most 426 descriptors, and answers all 5,211 reads.
