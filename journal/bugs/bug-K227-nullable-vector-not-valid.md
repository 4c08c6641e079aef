# K227: NULL vectors in a `NOT NULL` column made a later `TRUNCATE` stop capture

Found by an independent tester (a model). A gap in the fix of [K208](bug-K208-plain-vector-digest.md).

**How it showed.** After `NOT NULL ... NOT VALID` and the filling of the NULL vectors, a copy reported another producer's items. A test showed the same for `DROP NOT NULL` and `SET NOT NULL` while capture was down.

**Cause.** `attnotnull` is also true for a constraint that is not validated, and says nothing about the rows in the slot.

**Fix.** Such a column counts as nullable. If a vector column is outside the replica identity, the version of its catalog row is part of the table's definition.

**Test.** `TestUnvalidatedNotNullConstraintDoesNotReplaceTheReplicaIdentity`, `TestVectorThatWasNullableForAWhileIsCopiedAgain`.

**Cost.** Any `ALTER COLUMN` of such a vector causes a copy of its table.
