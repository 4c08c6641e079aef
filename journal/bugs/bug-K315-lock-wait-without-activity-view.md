# K315: without access to `pg_stat_activity`, a long wait counted as a lost connection

Found by a developer (a model), from a lead in the code.

**How it showed.** In a test against PostgreSQL, the check of a silent connection reported a backend that waited for a lock as not working. Capture then closes the connection after 2 minutes, so a snapshot behind long transactions starts over.

**Cause.** Every error of the check counted as silence.

**Fix.** If the view is refused, the check looks for a wait in `pg_locks`, which capture needs anyway.

**Test.** `TestLockWaitSurvivesWithoutAccessToTheActivityView`.

**Cost.** None. A statement that computes for 2 minutes without output still needs the view, which is part of the default access that the documentation requires.
