# K1201: a direct stream is returned after its handshake timeout has closed it

**Found by** `TestBuiltInEngines`, once, on a starved machine: a request on a new read stream failed with `EOF`.

**Cause.** After a pause of more than 3 s, the server's answer and the handshake timeout are both due. If the answer was read first, the stream was returned and then closed, so `WaitForReady` did not repeat the handshake.
That this is what the failed run met is inferred: its log shows such pauses, but the test's reader dropped the stream's status. It now reports that.

**Fix.** The handshake fails if its timer has fired.

**Test.** `TestHandshakeThatTimesOutAfterItsAnswerIsRepeated` in `internal/direct`, which fails with the same `EOF` without the fix.
