# K28: three failures that went unhandled

**Found by** a review of the first release: `Load` waited for a dead host's transaction, Pebble's flush on a full disk reported no `DISK_FULL`, and a failed S3 backup left its upload.

**Cause.** Each error path was missing.

**Fix.** `Load` ends the old transaction, the flush's error is reported, and uploads are aborted, also those of a crashed writer.

**Test.** `TestLoadEndsTheTransactionOfADeadHost`, `TestFullDiskInAPebbleFlushIsReported`, `TestFailedBackupLeavesNoMultipartUpload`, `TestUploadOfCrashedWriterIsAbortedOnceSuperseded`.
