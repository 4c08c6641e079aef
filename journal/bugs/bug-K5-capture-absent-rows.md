# K5: rows and edges were silently absent

Found by an independent check of the first release.

**How it showed.** Rows of inheritance children, edges to `char(n)` and `citext` keys, and the rows of a newly mapped table were missing.

**Cause.** Children were ignored, ids used the raw text, and only the first start copied.

**Fix.** Already fixed by the rewrite in 8aafbad ([change capture](../change-capture.md)): children are refused, keys are normalized or refused, and a new table is copied.

**Test.** `TestRefusedMappingChangesNothing`, `TestEveryShortLivedInheritanceChildIsNoticed`, `TestEdgesReachPaddedAndCaselessKeys`, `TestChangedMappingReplacesOnlyItsOwnItems`.
