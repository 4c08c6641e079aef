# K89: a slow upload was sent again without end

- **Found by** an independent tester (a model).
- **How it showed.** The Go producer replaced its call in mid-upload, and every repetition of a Python append started anew.
- **Cause.** Timeouts counted messages, and a probe waited behind the upload.
- **Fix.** Go reads `TCP_INFO`: a producer, a read stream and a probe count as alive while a backlog drains, and the last two also while bytes arrive. Acknowledged bytes alone would not do, because a paused server acknowledges a trickle. The producer's longest timeout also grows with the request, for a proxy's buffers and for systems other than Linux. Python sets `TCP_NOTSENT_LOWAT`, so that it sees the progress, does not hedge during an upload, and lets a repeated append wait for its predecessor's attempt. Through a proxy that speaks only HTTP/2, Python sees no progress. There a repeated append's timeout, and the ping's on a connection that replaces a silent one, grow by 1 s for each 64 KiB. That doubles with each repetition that expires, down to a rate of 1 KiB/s. K254 extends this to direct streams.
- **Test.** `TestSlowUploadIsSentOnce`, `test_repeated_append_continues_its_slow_upload`, `test_repeated_append_completes_below_the_assumed_rate`.
- **Cost.** A system call every 100 ms for each producer, and one for each ping and probe. Over gRPC, the expired uploads take about as long again as the last one, and after several a lost connection is replaced that much later.
- **Capture** needed no change of its own, since it stages parts of 2 MiB (`TestLargeCopyAndLargeTransactionAreAtomic`). With incompressible rows, a commit of 13 MB crossed a link of 150 kB/s once, in 91 s; before the fix, capture sent 53 MB for it.
