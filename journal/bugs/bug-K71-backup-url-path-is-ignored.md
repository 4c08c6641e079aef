# K71: the path of an S3 backup_url is ignored

**Found by** an independent tester (a model): production restored the backup of its staging copy, whose URL differed only in the path. A relative `file://` URL followed the working directory.

**Cause.** The blob drivers ignore the path of an S3 URL and the host of a file URL, and take the host `.` for the working directory.

**Fix.** The cluster file is refused with such a URL, and the error says what to write instead. Honoring the path was rejected: an upgraded cluster would look for its backups
where it never wrote any, while the outbox is trimmed through them.

**Test.** The `backup_url` cases of the invalid files in `internal/cluster/cluster_test.go`.

**Cost.** Such a file must be edited before the upgrade. Removing the path does not change the location for the first release.
