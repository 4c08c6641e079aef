# K116: capture exited instead of reconnecting

Found by an independent tester (a model).

**How it showed.** It exited if the exporting connection ended before the snapshot's import, or if its own delayed `OpenStream` fenced it.

**Cause.** The import's errors counted as permanent, and each repetition of the call had a new `request_id`. 8aafbad only made the second case need a delay of 30 s.

**Fix.** Those errors are transient, and one `request_id` is repeated until the stream is open.

**Test.** `TestCaptureReconnectsIfTheSnapshotEndsBeforeItsImport`, `TestFailedOpenIsRepeatedWithTheSameRequestID`.

**Cost.** None.
