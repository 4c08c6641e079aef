# K345: commits of interleaved small parts stopped publication for 25 s

- **Found by** an independent tester (a model). 250 streams staged 400 parts of 2,000 bytes each at the same time, and committed. Another client's write stayed invisible for 26 s.
- **Cause.** The log's index has one position for each extent of 256 KiB. [The earlier fix](bug-K324-small-parts-exhaust-outbox-memory.md) shared an extent among the parts of one commit, but here each was in another one, so every commit read the whole log.
- **Fix.** The first partial read of an extent records a seek point every 8 KiB (`scanExtent` in `internal/replication/disk_read.go`), and later reads fetch only what lies between two.
  The feed reads parts together only if they are at most 8 entries apart.
- **Tests.** `TestInterleavedPartsAreReadWithoutTheirExtents`, `TestRangeReadsMatchASliceOfEntries`. In the reproduction, on a busy machine, the delay is 3.1 s instead of 25.9 s, and 3.3 s instead of 23.5 s for 500 streams.
- **A race in the fix.** The writer read the extents for its checkpoint without the mutex, which was safe while only it changed them. The race detector found that in CI.
- **What remains.** Each such part still costs one read of the file, so the same 100,000 parts take about 1 s if they are not interleaved.
- **Cost.** About 0.5 KiB of memory for each extent that was read in part, until it is trimmed. No format changes.
