# K418: the nodes could not read a restore that root had run

- **Found by** an independent tester (a model).
- **How it showed.** `genpin restore` succeeded, but the outbox waited and reads failed. Its log had `stat .: permission denied`, without a path.
- **Cause.** Objects in a `file://` location have the modes 0700 and 0600, and belonged to the caller.
- **Fix.** If the source's directory belongs to another user, the restore gives that user and group the new tree, and so does a repeated one. A refusal would have broken restores whose nodes run as the caller. For the same reason a failed change of owner is only logged. A failed listing names its directory.
- **Tests.** `TestRestoreByRootKeepsTheOwnerOfTheSource` (skipped unless it runs as root), `TestFailedListingNamesTheDirectory`. The tester's script passes.
- **Cost.** One walk of the new tree. A source that was itself copied by root gives a tree of root. If root restores another user's backups for nodes that run as root, that user can read and change the result.
