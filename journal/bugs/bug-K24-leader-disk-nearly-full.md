# K24: one nearly full leader disk stopped all appends

**Found by** a review of the first release: appends got `DISK_FULL` although two members had room, and status showed nothing.

**Cause.** The leader refused appends and kept leading.

**Fix.** It hands over, fails its health check, and says why in status.

**Test.** `TestLeaderWithNearlyFullDiskHandsOverAndSaysWhy`.
