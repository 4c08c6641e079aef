# K1545: a restored cluster never starts if its listing takes over 10 s

**Found by** a model that tested backups on S3, with 384 shards in each store and 5 ms for each listed key.

**Cause.** The first leader of the sequencer, and of each partition, listed all objects of the cluster within a fixed timeout, and then began again.

**Fix.** The sequencer's listing times out only without progress. A partition reads the manifest without a listing.

**Cost.** None.

**Test.** `TestListingOfALargeClusterOutlastsTheTimeout`.
