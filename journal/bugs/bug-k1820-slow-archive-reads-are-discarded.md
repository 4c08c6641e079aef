# K1820: the outbox discarded slow reads of the archive (partly fixed)

**Found by** a tester (a model). With 1.7 s for each request, 12 emptied hosts replayed the archive in 77 s instead of 20, with 874 requests for 9 segments.

**Cause.** [Reading only a subscriber's shards](../repair-speed.md) takes two requests, which outlasted the subscriber's wait of 3 s. The cache kept four results, now one for each host, so a host that returned found none.

**Fix.** The cache is bounded by bytes, at the 128 MiB that four whole segments could take.

**Still open.** The replay takes 61 s, with 696 requests. **Wrong guess:** that the cache was the main cause. The count fits a host that times out once at each of the three nodes before it returns to the first.
A fix needs responses that keep a subscription alive while its read advances, which the hosts' watchdog would take for lag. It was not built, because the two requests fit the wait up to 1.5 s each.

**Test.** `TestSubscriberDownloadsOnlyItsShards` now reads each shard twice within the same bytes.
