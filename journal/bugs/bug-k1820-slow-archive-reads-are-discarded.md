# K1820: the outbox discarded slow reads of the archive

**Found by** two testers (models). With 1.7 s for each request, 12 emptied hosts replayed the archive in 77 s instead of 20, with 874 requests for 9 segments.

**Cause.** [Reading only a subscriber's shards](../repair-speed.md) takes two requests, which outlasted the subscriber's wait of 3 s. It then asked each other node in turn, and a cache of four results had lost its own when it returned.

| Change, each added to the one above | Seconds | Requests |
|---|--:|--:|
| The cache is bounded by bytes, at the 128 MiB that four whole segments could take | 61 | 696 |
| Subscribers share a segment's prefix with its index, and the next prefix is read ahead | 28 | 220 |

Each is one run on a busy machine. **Wrong guess:** that the cache was the main cause. Keeping a subscription alive during its read was rejected, because the hosts' watchdog would take that for lag.

**Cost.** 4 MiB of an outbox node's memory. A node's first segment still takes two requests.

**Test.** `TestSubscriberDownloadsOnlyItsShards` now reads each shard twice, and allows one prefix in all.
