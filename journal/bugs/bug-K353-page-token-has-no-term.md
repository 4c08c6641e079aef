# K353: a page token of a discarded generation reads the published one

- **Found by** a developer (a model), while fixing [K292](bug-K292-replica-serves-before-the-comparison.md).
- **How it showed.** A walk that spanned the undoing of a rollback continued in the other history, if that retained a generation of the same number.
- **Cause.** A page token had no term. Released gateways refuse an unknown kind of token, another query hash, and bytes after the cursor.
- **Fix** (`internal/store/walk/cursor_term.go`). The term is a suffix of the cursor's last id, which begins with U+0000 and is marked by a redundant byte in that id's length. A page token is then checked as a lease is.
  A released gateway scans after the id with its suffix. That is the same position, unless the next sibling's id is the last id followed by U+0000 and anything else. Hosts now return the next id, so the gateway knows that case, and makes released gateways refuse the token.
  Rejected: a new kind of token, which would break every walk during a rolling upgrade; a signal that all gateways are upgraded, which does not exist; line breaks in the base64 text, which shells drop.
- **Tests.** `TestPageTokenOfADiscardedGenerationIsRefused`, `TestCursorWithTermResumesAtTheSameStepInEarlierReleases`, `TestCursorOfAnEarlierHostGetsNoTerm`.
- **Cost.** A page token has about 24 more characters, and `HostWalkResult` has `next_id`.
  During a rolling upgrade, a gateway of an earlier release refuses a new token as malformed if the page ends after an id of more than 1,007 bytes, or between ids `X` and `X` + U+0000 + anything.
- **Not covered.** Tokens that a gateway of an earlier release issues or receives, pages that a host of an earlier release has closed, and generations whose term the gateway does not know.
