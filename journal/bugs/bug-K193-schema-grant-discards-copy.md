# K193: a `GRANT` on the schema discarded a copy

Found by an independent tester (a model). A regression from the fix of K175.

**How it showed.** With recurring grants, no copy of a table that needs `COPY` ended.

**Cause.** `COPY` does not identify the table that it read, so any update of the schema's catalog row counted as a possible rename.

**Fix.** If the session's scan count of the leaf (`pg_stat_get_xact_numscans`) rises during the `COPY`, it read that leaf. Only otherwise, as with `track_counts = off`, the catalog row decides.

**Test.** `TestGrantOnTheSchemaDoesNotDiscardACopy`; `TestCopyDoesNotReadATableOfASwappedSchema` still covers the rename.

**Also considered.** The session's locks also show the table, but not if two copied tables swap their schemas.

**Cost.** Two short queries for each such leaf.
