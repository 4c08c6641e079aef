# K1010: a host with some of its shards divided every search

**Found** in `site-loss` at 60,000 reads/s.

**How it showed.** While a rebuilt document host had one of its two shards, the other document hosts needed 60% more CPU, and 337,540 reads got `OVERLOADED`.

**Cause.** A gateway sent one search for each group of shards with equal routes, at all sites. The new host made the routes of its shards differ. For the same reason a graph host
with its first few shards ended the hosts' walks from those shards, at every site.

**Fix.** If the preferred hosts of one group all hold another, [a merged group](../site-rebuild.md#a-host-with-some-of-its-shards-splits-every-search) covers both. When it fails, the read starts again with its parts.

**Test.** `TestHostWithSomeOfItsShardsDividesNoSearch`, `TestHostWithSomeOfItsShardsGetsNoWalkAndPreventsNone` and `TestSearchIsDividedWhileItsMergedGroupFails`.
