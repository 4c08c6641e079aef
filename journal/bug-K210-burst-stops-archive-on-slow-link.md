# K210: one burst stops the archive on a slow link

**Found by** an independent tester (a model): at 750 kB/s, no segment finished after a burst of 40 MiB, and a restore lost 206 s.

**Cause.** Each listing, and each write and read of a segment, had 30 s, and every retry built the same 32 MiB. Unreleased code.

**Fix.** The timeout restarts with each transferred byte, as for backups (K90), and with each listed key. One page of an S3 listing, or the read of one directory, still has 30 s. Buffers can hide all progress of a write, so its timeout also grows by 1 s for each 128 KiB. Smaller segments would not do, because one generation can be as large.

**Test.** `TestSlowTransfersOutlastTheRequestTimeout` and `TestListingTimesOutOnlyWithoutProgress` in `internal/outbox/archive`.

**Cost.** A write of 32 MiB that hangs is abandoned after about 5 minutes. The other nodes still write in its place after half a minute, so on a slow link that they share, the upload takes up to three times as long.
