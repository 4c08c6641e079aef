# K210: one burst stops the archive on a slow link

**Found by** an independent tester (a model): at 750 kB/s, no segment finished after a burst of 40 MiB, and a restore lost 206 s.

**Cause.** Each listing, and each write and read of a segment, had 30 s, and every retry built the same 32 MiB. Unreleased code.

**Fix.** The timeout restarts with each transferred byte, as for backups (K90), and with each listed key. One page of an S3 listing, or the read of one directory, still has 30 s. Buffers can hide all progress of a write, so its timeout also grows by 1 s for each 128 KiB. Smaller segments alone would not do, because one generation can be as large.

With only that, the other nodes took a long upload for a stall and uploaded the same generations. Three outbox processes shared a link of 600 kB/s to an S3 test server, and got a burst of 42 MB.
The archive caught up after 200 s. Beside a further 300 kB/s it never did: after 300 s it was 200 s behind and falling back, because each longer segment caused the next substitution.
So a segment is now sized to take 6 s at the rate of the previous upload, between 4 and 32 MiB, and a substitute stops when its minute ends, also within a backlog. The second case then caught up after 150 s, which is what the link allows.

Asking the writer whether an upload is running was not chosen: an upload that hangs would then delay the substitution by up to 5 minutes.

**Test.** `TestSlowTransfersOutlastTheRequestTimeout` and `TestListingTimesOutOnlyWithoutProgress` in `internal/outbox/archive`; `TestBacklogCrossesASlowLinkInSmallSegments` and `TestSegmentLimitFollowsTheUploadRate` in `internal/outbox`.

**Cost.** A write of 32 MiB that hangs is abandoned after about 5 minutes. A burst begins with a few smaller segments.
A link that needs over 20 s for 4 MiB, or for one larger generation, still counts as a stall: the alert fires, and the substitutes share that link.
