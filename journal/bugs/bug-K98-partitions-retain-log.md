# K98: many partitions retained enough log to fill the disk

- **Found by** an independent tester (a model).
- **Symptom:** with 48 partitions on 2.2 GiB and current backups, `DISK_FULL` was permanent.
- **Cause:** a log is trimmed to a snapshot and in whole segments, both 64 MiB apart, so each partition kept up to 128 MiB.
- **Fix:** both sizes follow from the disk's size and the number of groups, so that all such remainders take at most a quarter of the disk.
- **Tests:** `TestManyPartitionsDoNotFillTheDisk`, `TestUnneededLogIsBoundedForEveryPartitionCount`.
- **Cost:** more snapshots and segment files with more than 4 partitions in a set on a disk below 32 × 128 MiB per group, or on a disk below 3 GiB; not measured.
  Segments that the first release wrote keep their size, so a disk that it has already filled must be enlarged once.
