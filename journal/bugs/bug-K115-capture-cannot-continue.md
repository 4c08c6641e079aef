# K115: the documented ways to continue failed

Found by an independent tester (a model).

**How it showed.** Capture stayed stopped after a renamed id column, a corrected NaN, or a bad byte in an unmapped column.

**Cause.** The slot kept the offending row.

**Fix.** Already fixed by the rewrite in 8aafbad ([change capture](../change-capture.md)): a row that the slot cannot deliver causes a copy.

**Test.** `TestCorrectedMappingContinuesAfterARenamedIDColumn`, `TestInvalidBytesInAnUnmappedColumnDoNotStopCapture`, and `TestEveryGenerationEqualsTheSourceAtOneCommit` with `invalid_value`.
