# K13: `file://` backups were readable by every local user

**Found by** a review of the first release: files and directories had the default modes.

**Cause.** No mode was given.

**Fix.** Files are created with 0600, and directories with 0700.

**Test.** `TestLocalBackupsAreAccessibleOnlyToTheirOwner`.
