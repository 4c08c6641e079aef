# K3: generated columns vanished

Found by an independent check of the first release.

**How it showed.** A generated column vanished at the first update or was left out of `all`, and `ADD TABLE` could make the application's updates fail.

**Cause.** The publication's `publish_generated_columns` was not checked.

**Fix.** Already fixed by the rewrite in 8aafbad ([change capture](../change-capture.md)): such a column is captured, or refused before anything is created.

**Test.** `TestRefusedMappingChangesNothing`, `TestTypesAreTheSameInTheCopyAndTheSlot`, and `TestEveryGenerationEqualsTheSourceAtOneCommit` with `publish_no_generated_columns`.
