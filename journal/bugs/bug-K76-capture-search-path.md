# K76: another user's functions ran under capture's role

**Ended by [a new design](../capture-without-copies.md).** The rest of this entry describes the one before it.

Found by an independent tester (a model).

**How it showed.** A database owner's `public.unnest(oid[])` was a closer match than the built-in function, and capture called it.

**Cause.** Capture kept the role's `search_path`. The reproduction passed on 8aafbad by accident: most catalog queries had moved into read-only transactions, in which its function records nothing.

**Fix.** Every connection starts with `search_path = pg_catalog, pg_temp`, which overrides the URL and the role's and database's settings. `restrict_nonsystem_relation_kind` refuses a view that takes a mapped table's name during a copy.

**Test.** `TestFunctionsInTheSearchPathDoNotRun`, `TestViewThatTakesTheNameOfACopiedTableDoesNotRun`.

**The planner.** A test then showed that planning a `SELECT` ran an owner's function from an index expression or predicate, a statistics expression, an operator or domain in one, and a `CHECK` constraint. Capture now turns `constraint_exclusion` off, and reads a leaf with `COPY`, which uses no planner, if an expression uses code of an owner that is not a member of its role. A superuser always does so for such an owner's table. Tests: `TestExpressionsOfAnotherOwnerDoNotRun`, `TestExpressionThatIsAddedDuringACopyDoesNotRunAsSuperuser`.

**Still open.** For other roles, an expression that is added after the copy's snapshot runs (`TestExpressionThatIsAddedDuringACopyDoesNotRun`, an expected failure). No check closes that: `SELECT` permits only `ACCESS SHARE`, which blocks neither `CREATE INDEX` nor `CREATE STATISTICS`; the planner reads the newest catalog; and a function can undo `SET ROLE`. `COPY` for every table would, but it has no `ctid`, so no copy could continue after an interruption, which is promised.

A second attempt tried three more ways, as a user with only `SELECT` on PostgreSQL 18:

| Way | Result |
|---|---|
| `SHARE UPDATE EXCLUSIVE`, which blocks both statements | Permission denied |
| A generic plan, prepared before the expression exists | It is planned again in the same transaction, and the function runs |
| A cursor, declared before the expression exists | The function does not run. But the owner can still commit between the check and the `DECLARE` of each leaf, so the interval only gets shorter. Not built |

A third attempt gave every user the superuser's rule: `COPY` whenever the table's owner lacks the user's privileges. That closes the bug, and `TestExpressionThatIsAddedDuringACopyDoesNotRun` passed. It was not kept, because it
breaks the documented setup with a user that has only `REPLICATION` and `SELECT`:
- A mapped generated column is refused, so `TestExpressionsWithoutCodeOfAnotherOwnerAllowSELECT` failed. Only a planned query reads such a column.
- Each table is copied from its start after an interruption, and on one connection. `BenchmarkWideRows` on 4 shared cores copied 25,000 and 28,000 rows/s with `COPY`, against 46,000 and 49,000.

Keeping `SELECT` only for large tables, or only for generated columns, protects little: the owner can pad the table, and on PostgreSQL 18 can replace a mapped column with a generated one, which capture's own publication accepts.
So a fix exists, but only in a release that may withdraw these two promises.

**Cost.** Such a leaf is read on one connection, and from its start after an interruption. With a mapped generated column, which `COPY` cannot read, it is refused.
