# K253: capture exited if another connection published its table first

Found by an independent tester (a model).

**How it showed.** With two instances running, one exited with 42710, "already member of publication".

**Cause.** The table was published between capture's read of the catalog and its `CREATE PUBLICATION` or `ALTER PUBLICATION`, and the error counted as permanent.

**Fix.** A duplicate object or unique violation from these statements is transient. The next attempt reads the catalog again.

**Test.** `TestCaptureContinuesAfterAConcurrentChangeOfThePublication`.

**Cost.** None.
