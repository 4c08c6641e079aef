# K14: the command line printed control characters

**Found by** a review of the first release: ids, labels and stream names could forge output.

**Cause.** Stored text was printed as it was.

**Fix.** Text output escapes them.

**Test.** `TestStoredTextCannotForgeOutput`.
