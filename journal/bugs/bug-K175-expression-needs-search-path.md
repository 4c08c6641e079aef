# K175: a table whose index calls a function with an unqualified name could not be copied

Found by an independent tester (a model). A regression from the fix of K76.

**How it showed.** Every copy failed with `function strip_spaces(text) does not exist`, also during an upgrade.

**Cause.** To plan any `SELECT`, PostgreSQL inlines the SQL functions of the table's index and statistics expressions, with the session's `search_path`.

**Fix.** If `EXPLAIN` of a leaf fails inside a function, capture reads the leaf with `COPY`, which uses no planner. The path stays `pg_catalog`.

**Test.** `TestTableWhoseExpressionsNeedASearchPathIsCopied`, which also plants a function that a wider path would run; `TestCopyDoesNotReadATableOfASwappedSchema`; `TestInterruptedCopyContinuesInALeafThatNowNeedsCOPY`.

**Also considered.** A wider path for the copy's `SELECT` alone lets the owner of `public` overload a built-in function in the inlined body.

**Cost.** One more query for each leaf. Such a leaf is read on one connection, and from its start after an interruption. `COPY` refuses generated columns, so with a mapped one capture refuses the table before it publishes it, and names the remedy; the first release lost such a column at the first update. If the same function fails capture's `ANALYZE` after an inheritance child, capture refuses the table too. Its error first asked the user to run `ANALYZE`, which from version 17 fails in the same way in every session. It now names `ALTER FUNCTION`.

Both refusals precede any change, so they break no promise: `TestGeneratedColumnOfATableWhoseExpressionsNeedASearchPathIsRefused`, and `TestStaleInheritanceFlagIsRefusedIfAnalyzeNeedsASearchPath`, which also applies the remedy.
