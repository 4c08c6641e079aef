# K1543: erased values stay in abandoned multipart uploads

**Found by** a model that tested backups on S3. After a killed `restore`, or a killed backup and then a split, the parts of the upload kept a value while `erase --wait` succeeded.

**Cause.** A shard aborted only the uploads under its own prefix. Each attempt of a restore has another history, and a split gives the shard another name. A round of erasure did not look at uploads.

**Fix.** After each backup, a shard also aborts the uploads of its ancestors and of other histories. So does the archive's writer for other histories, when it trims. That removes what earlier releases have left, too.
A shard's listed uploads hold back a round like its objects. Without the permission to list uploads, which the manual requires, they still stay, and each backup logs that.

**Cost.** One listing of uploads for each check of a shard's erasure, and one more for each of its ancestors.

**Test.** `TestUploadsOfAnInterruptedRestoreAndOfAnAncestorDelayErasureUntilAborted`.
