# K90: a slow S3 upload is cancelled for no progress

**Found by** an independent tester (a model): at 400 KiB/s, no backup of a 14 MiB shard ever finished.

**Cause.** Only reading the snapshot counted as progress, and the driver buffers parts of 16 MiB. A longer timeout for the end of an upload had already fixed shards of up to three parts.

**Fix.** Every read of a request body by the HTTP client counts as progress. A longer timeout was rejected, because a stalled upload holds its snapshot, which delays collection.

**Test.** `TestUploadReportsProgressWithinOnePart` in `internal/store/backup`; `TestUploadProgressExtendsTheCurrentTimeout` in `internal/store/shard`.

**Cost.** One timer reset for each 32 KiB. Bytes in the socket's buffer count as sent.
