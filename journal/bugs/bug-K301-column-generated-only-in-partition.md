# K301: a contended copy stopped at a column that is generated only in a partition

Found by an independent tester (a model). It was an unreleased regression of the fix of K290.

**How it showed.** On PostgreSQL 15, after a `TRUNCATE` between a snapshot and its locks, capture stopped with SQLSTATE 42P10.

**Cause.** `COPY` cannot read a generated column, and the choice of `COPY` considered only the root's columns.

**Fix.** `hasUsedGeneratedColumn` also considers the leaf's.

**Test.** `TestColumnThatIsGeneratedOnlyInAPartitionIsDetected`, a unit test, because the test server's version refuses such a partition. The tester's script passes on PostgreSQL 15.

**Cost.** Such a partition is read with `SELECT`, which locks its indexes.

An independent tester (a model) found one more cost: a superuser is now also refused for such a partition of another owner while it is empty.
