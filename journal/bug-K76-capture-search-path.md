# K76: another user's functions ran under capture's role

Found by an independent tester (a model).

**How it showed.** A database owner's `public.unnest(oid[])` was a closer match than the built-in function, and capture called it.

**Cause.** Capture kept the role's `search_path`. The reproduction passed on 8aafbad by accident: most catalog queries had moved into read-only transactions, in which its function records nothing.

**Fix.** Every connection starts with `search_path = pg_catalog, pg_temp`, which overrides the URL and the role's and database's settings. `restrict_nonsystem_relation_kind` refuses a view that takes a mapped table's name during a copy.

**Test.** `TestFunctionsInTheSearchPathDoNotRun`, `TestViewThatTakesTheNameOfACopiedTableDoesNotRun`.

**Also considered.** From PostgreSQL's source, not run: the planner folds constant calls in a table's index expressions under the role of any `SELECT`. Only `COPY` of a whole table avoids the planner, and it cannot read ranges of blocks. The manual therefore advises against a superuser.

**Cost.** None.
