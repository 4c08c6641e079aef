# K18: a root with 100 children of 1 MB always got `OVERLOADED`

**Found by** a review of the first release: no retry could succeed.

**Cause.** One round asked for more than a replica's response may hold.

**Fix.** Rounds are bounded in bytes, and a page ends early at 16 MiB.

**Test.** `TestLargeNodesEndThePageEarlyInSmallRounds`.
