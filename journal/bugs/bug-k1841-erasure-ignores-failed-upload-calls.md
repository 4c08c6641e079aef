# K1841: erasure counted as complete after S3 had failed to list or abort an upload

**Found by** a tester (a model), on real processes with a bucket that answered those calls with 503.

**Cause.** The fix of [K1543](bug-k1543-abandoned-uploads-outlast-erasure.md) dropped every error of them, where it meant a missing permission. The archive's check listed no uploads at all.

**Fix.** Both checks use one listing of objects and uploads, which fails unless the bucket refuses it for good. The archive's writer keeps its segments until the uploads below them are aborted, and so tries again.

**Cost.** One more listing for each check of the archive. The archive is not trimmed while those calls fail.

**Test.** `TestFailedCallsForUploadsDelayErasure`.
