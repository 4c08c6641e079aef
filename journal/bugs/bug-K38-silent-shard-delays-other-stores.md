# K38: a silent shard delayed reads of other stores

**Found by** a fault run: a silent shard, a hung database or a restoring replica delayed them by up to 5 s.

**Cause.** The reads that waited for it kept their permits.

**Fix.** A stalled read gives up its permit, and while others are queued a failing shard's last error replaces its queries. Large reads followed with K145.

**Test.** `TestReadsOfASilentShardReleaseTheirPermits`, `TestDeadShardDoesNotAffectOtherReads`, `TestSlowRefusalsOfAShardDoNotOverloadTheGateway`.
