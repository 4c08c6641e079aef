# K325: walks from a node that once had many edges made the shard unavailable

- **Found by** an independent tester (a model). On `pebble`, after 200,000 edges of a node were deleted and collected, each walk from it took about 100 ms, even along another edge type.
- **Cause.** Scans had no upper bound, and stepped over Pebble's tombstones for the whole key. No limit counted those steps, and only further writes made Pebble compact them.
- **Fix.** A scan is bounded by its prefix. A read that steps over more than 4,096 such entries starts a compaction of its key in the background.
- **Tests.** `TestPebbleScansDoNotKeepPassingCollectedSubkeys`, `TestPebbleClosesWhileAKeyCompactionWaitsForSpace`. In the reproduction, walks take 2 ms, also along the deleted type.
- **Cost.** At most one additional flush and compaction a second for each shard. Reads of the deleted range are slow until that has removed the entries.
- **The `postgres` engine** had no upper bound either. Passing the index entries of 200,000 collected rows took 55 ms while an older snapshot was open, and 3 ms afterwards. `scan_rows` now stops at the prefix (`TestScanPassesNoDeadRowsBeyondItsPrefix`). A scan of the deleted range itself still has that cost until autovacuum runs.
