# K397: a reverted swap of names with a generated column saved the other column's values

Found by an independent tester (a model). A gap in the fix of [K1](bug-K1-capture-mixed-states.md).

**How it showed.** While capture was down, a mapped column and a stored generated one of the same type exchanged their names, a row was inserted, and the swap was reverted. Capture served the generated value as fresh.

**Cause.** `newRelation` removed every name that is generated now from the slot's columns before it compared them with the catalog. `id, w, v` and `id, v, w` both gave `id, v`.

**Fix.** It compares the whole list with the columns that the publication sends, in their order.

**Test.** `TestRevertedNameSwapWithAGeneratedColumnCausesACopy`.

**Cost.** None. The list is not part of the checkpoint.
