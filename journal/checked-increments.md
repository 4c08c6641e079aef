# Checked increments

**Problem.** The `disk` engine infers which keys have changed from the entries that survive compaction. That inference had [two holes](bugs/bug-k1305-increments-omit-deleted-keys.md), and each brought deleted rows back for good.
A backup was verified by reading it back, which compares it only with itself.

## Closing the holes

| Option | Verdict |
|---|---|
| The exporter invents a tombstone for a selected key without a version | Closes only the first hole, because the second leaves no entry to select |
| Keep each key's newest tombstone, whatever else it has | A put of a vector can replace that tombstone and then be filtered |
| The filter raises `forgottenGeneration` | Correct, and the first plan. Every drop of a vector would cost two full backups, and could fail a running increment |
| **Only an entry at or below the floor stands in for a tombstone, and a filtered row becomes one** | Chosen. No format changes. With only the first half, the property test still fails. With both, 500 seeds pass |

## An independent check

| Option | Verdict |
|---|---|
| Compare the engine's counters with the chain | Cheap, but they are estimates once a filter has run |
| The writer keeps a sum of hashes up to date | No scan of the shard, but a hash for each mutation, a new manifest, and a correction for each filtered row. The chain must still be read |
| Write only full backups | Simplest, but uploads every shard every hour |
| **Scan the shard at the increment's generation, and compare a digest with that of the merged chain** | Chosen. It shares only the full export with the increment, and merges as a restore does. It also finds a damaged ancestor while the shard can still replace it |

The digest is the count and the sum of the hashes of the rows' keys, subkeys and generations. It has no values and no rows of dropped vectors, because a drop changes those without a mutation.
It covers the backup's own generation, and not the history below it. The property test covers that too.

The scan is the tail of the increment's snapshot, as empty chunks. So the pacer, the timeout and the spool apply without new code.

One shard of 300,000 rows and 125 MB, of which 2% change between a backup and its parent. The engine's files were in memory, the location was a directory, and the machine was shared:

| | Time | Written |
|---|---|---|
| Full backup | 2.3 s, and 2.6 s before | 125 MB |
| Unchecked increment | 0.08, 0.09, 0.09 s | 2.5 MB |
| Checked increment | 0.84, 0.94, 0.94 s | 2.5 MB |

So an increment still saves the upload, but no longer the reads. It was not measured on S3 or beside a load.
