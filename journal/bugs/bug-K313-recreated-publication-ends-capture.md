# K313: capture exited if its publication was created again while it started

Found by a developer (a model), from a lead in the code.

**How it showed.** On PostgreSQL 17, the publication was dropped, a row was updated and the publication was created again, between capture's read of the catalog and that of the slot. Capture exited with `publication "genpin" does not exist`, although it existed. No answer was wrong.

**Cause.** Before version 18, `pgoutput` fails at a write from a time without the publication. Capture took that for a fault that the operator must correct.

**Fix.** The error counts as WAL that the source cannot decode, so capture replaces the slot and copies all tables.

**Test.** `TestPublicationIsRecreatedWhileCaptureStarts`, `TestPublicationIsRecreatedBeforeCaptureHasCaughtUp`. Without the fix they fail only before version 18, and so not in CI.

**Cost.** None: a new publication causes that copy anyway.
