# K110: one `from_walk` read froze a gateway

**Found by** an independent tester (a model): 32 filters over a list of 180,000 numbers stopped all reads for 35 s.

**Cause.** The property was parsed for each path and each filter, inside the only loop.

**Fix.** Large reads run in their own loop, in rounds of bounded bytes. That left a factor of 32 on the work that those bytes stand for, also in the main loop, so filters with the same hop and property now share one collector.

**Test.** `TestFiltersOnOnePropertyShareACollector`, `TestFiltersThatShareAWalkPropertyAreEachApplied`, `TestReadThatOutgrowsTheMainLoopIsComplete`.
