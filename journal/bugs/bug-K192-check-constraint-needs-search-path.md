# K192: a `CHECK` function with an unqualified name ended capture

Found by an independent tester (a model). The rest of K175.

**How it showed.** With `constraint_exclusion = on`, every copy failed with `function strip_spaces(text) does not exist`.

**Cause.** That setting makes the planner inline a table's `CHECK` constraints, with capture's `search_path`.

**Fix.** Capture's sessions turn it off. They read each leaf by name, so it never saved anything.

**Test.** `TestTableWhoseCheckConstraintNeedsASearchPathIsCopied`.

**Cost.** None.
