# K87: expired Go reads piled up on a slow link

- **Found by** an independent tester (a model).
- **How it showed.** The heap grew without limit, and new reads waited behind expired ones.
- **Cause.** Nothing removed a read from its stream's queue.
- **Fix.** The queue knows each request's deadline, and drops expired ones when it grows and before it sends. Bytes that the kernel already has are still sent.
- **Test.** `TestExpiredReadsLeaveTheQueueOfABlockedStream`.
- **Cost.** 16 bytes for each queued read.
