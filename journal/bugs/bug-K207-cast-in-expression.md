# K207: a cast ran another owner's function as capture's user

Found by an independent tester (a model). A gap in the fix of K76.

**How it showed.** Planning a `SELECT` of a table with the statistics expression `name || 'gold'::plan` called the enum owner's cast to `text`.

**Cause.** The planner inlines the function behind `||`, which finds the cast then, so `pg_depend` does not list it.

**Fix.** A leaf with any index or statistics expression counts as using every cast of the database.

**Test.** The cases "enum cast" and "column cast" of `TestExpressionsOfAnotherOwnerDoNotRun`.

**Also considered.** Checking only the casts of the types in `pg_depend` misses the type of a column.

**Cost.** If a less privileged user owns a cast's function, every such leaf is read with `COPY`, or refused if it has a mapped generated column.
