# K60: capture counted as the synchronous standby

Found by an independent tester (a model).

**How it showed.** Under `synchronous_standby_names = '*'`, commits returned without the real standby, or hung with the outbox.

**Cause.** The wildcard matches every replication connection. 8aafbad followed each status update with one without a flush position, but between the two, capture still released commits.

**Fix.** Capture refuses a setting that matches it, before it creates anything. It checks again before every status update, after reading the position to confirm, and closes the connection instead of confirming.

**Test.** `TestSourceThatCouldTakeCaptureForASynchronousStandbyIsRefused`, `TestCommitsWaitOnlyForARealStandbyAfterTheWildcardIsSet`, `TestStandbyNamesThatMatchCapture`. They replace a test that expected capture to run under the wildcard.

**Also considered.** Never reporting a flush position, and advancing the slot by SQL between connections, would allow the wildcard, but decodes all WAL twice.

**Cost.** Such sources must name their standbys. One more connection, with ten trivial queries a second. Commits can wait for about 0.1 s when the wildcard is set beside a running capture.
