# K1378: a named snapshot made a `disk` host run out of file descriptors

**Found by** a tester (a model), on real processes.

**How it showed.** Under a snapshot the host exited with `too many open files`, and again after each start.

**Cause.** Each flush writes a history segment for each shard, and the engine kept every segment open. A terabyte of data segments would have reached the systemd unit's limit too.

**Fix.** The engines of a host share an LRU cache of open files, with half of the process's limit. A read opens a segment again if it has to, and holds at most 128 files at a time.
A segment is closed for good before its file is removed, so a late read starts again, and does not take the missing file for damage.

| Option | Result |
|---|---|
| Merge history segments | The trees point into them, so it rewrites every key with history. It does nothing for data segments |
| Count files in the history budget | A snapshot would fail with a few MiB of history |
| **Cache the descriptors** | Chosen, and the only one built |

**Cost.** Two uncontended mutexes for each file of a batch of disk reads, which was not timed. Reads from the block cache do nothing more. The number of files still grows with a snapshot's age.

**Tests.** `TestOpenFilesDoNotGrowWithTheHistory` and `TestDiskEngineWithOneCachedFile`. The tester's script, with a limit of 2,048, now has at most 1,060 open files.
