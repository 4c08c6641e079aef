# K42: the scrub misses damage

Found by the [audit](../audit.md#the-scrub).

**How it showed.** The scrub paused while a peer was away, read cached pages instead of the disk, and discarded a log while a peer was still recovering, which made that a second lost disk.

**Cause.** One test, whether each peer had a stream, decided both the scan and the repair.

**Fix.** The scan always runs, also in a group of one, and evicts its range from the page cache first. Damage shows in `genpin status` and the log at once. The repair begins
when every peer has answered that it serves.

**Tests.** `TestScrubWaitsWhileAPeerIsDown`, `TestScrubWaitsWhileAPeerRecovers`, `TestScrubDoesNotStopAGroupOfOne`, `TestVerifyReadsCachedRecordsFromTheDisk`.

**Cost.** Each group reads up to 448 KiB/s from the disk, however small its log. A repair begins 1 s later.
