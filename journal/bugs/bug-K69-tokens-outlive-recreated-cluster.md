# K69: tokens of an earlier cluster read other data

**Found by** an independent tester (a model): after a cluster was created anew under its id, an old lease read other data at its generation, and an old session token was satisfied without its write.

**Cause.** A token held the hash of `cluster_id`, but not the history.

**Fix.** Tokens hold the history id, and a gateway refuses another with `HISTORY_MISMATCH`. Gateways of the first release ignore the added bytes in session and lease tokens, but not in page tokens.
That release made only odd history ids. New histories get even ones, so an upgraded cluster keeps the old page tokens and accepts tokens without a history, and every other cluster refuses those.

**Test.** `TestTokensOfAnotherHistoryAreRefused` in `internal/gateway`; `TestPageTokenOfFirstReleaseHistoryKeepsItsFormat` in `internal/token`; `test/upgrade` passes tokens between the releases.

**Cost.** Tokens are 11 characters longer. A token without a history id cannot tell two clusters apart that the first release has both created.
