# K2: a restored source was accepted

Found by an independent check of the first release.

**How it showed.** A restored source or a lagging standby was followed once its WAL had passed the saved position.

**Cause.** Only positions were compared.

**Fix.** Already fixed by the rewrite in 8aafbad ([change capture](../change-capture.md)): the slot must send the last saved commit again. [K139](bug-K139-capture-diverged-primary.md) closes a remaining case.

**Test.** `TestFailoverToALaggingStandbyCopiesAgain`, and `TestEveryGenerationEqualsTheSourceAtOneCommit` with `restore_cold_copy`.
