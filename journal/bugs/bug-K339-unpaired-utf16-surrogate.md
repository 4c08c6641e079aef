# K339: an unpaired surrogate in UTF-16 input became U+FFFD

**Found by** an independent tester (a model): `genpin append` exited with 0, and `a\ud83db` was read back as `a\ufffdb`. `backfill`, and the commands that read one JSON message, had the same reader.

**Cause.** The UTF-16 decoder of `x/text` substitutes U+FFFD for invalid input, and has no strict mode.

**Fix** (`internal/eventfile/utf16.go`). A decoder of our own marks invalid input, and the line or message is refused. A U+FFFD in the input is kept.
The only other reader of UTF-16 is the YAML library, which refuses unpaired surrogates.

**Test.** `TestInvalidUTF16IsRefusedAfterEarlierRecordsAreDelivered`, `TestMessageIsReadOnlyFromValidUTF16`, `TestValidUTF16IsKeptAcrossReadBoundaries`.

**Cost.** An interrupted run of an earlier release cannot resume past such a line.
