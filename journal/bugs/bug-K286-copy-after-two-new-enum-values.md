# K286: two new enum values beside a running writer caused a copy

Found by an independent tester (a model). It was an unreleased regression of the fix of K262. The data stayed correct.

**How it showed.** While capture waited for the writer, another transaction used a new value. Capture then copied the table.

**Cause.** Every commit up to the end of the wait was checked for renamed values, also if its transaction wrote only after the catalog had been read.

**Fix.** The check covers the commits before the wait, and the awaited writers by their ids. No checkpoint is saved before the end of the wait, so a restart checks those writers again.

**Not covered.** An awaited writer that itself uses one of several new values causes a copy, because its row may have an earlier name.

**Test.** `TestTwoNewEnumValuesBesideARunningWriterCauseNoCopy`.

**Cost.** One query after a change of the catalog.
