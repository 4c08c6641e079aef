# K398: after an interval without `REPLICA IDENTITY FULL`, a `TRUNCATE` stopped capture

Found by an independent tester (a model). A gap in the fixes of [K208](bug-K208-plain-vector-digest.md) and [K227](bug-K227-nullable-vector-not-valid.md).

**How it showed.** A row with a NULL vector was updated under `REPLICA IDENTITY DEFAULT`, and the administrator restored `FULL`, as capture asked. The next copy that deleted an item reported another producer. No answer was wrong.

**Cause.** An old row without its vector counts as a saved document. The catalog proves that only while the vector is outside the *current* identity, so the interval's rows made the digest of ids drift.

**Fix.** If every leaf now has the vector in its identity, an update or delete whose Relation message lacks it causes a copy of the table. That includes a column that is `NOT NULL` now, since it may not have been.

**Test.** `TestRevertedReplicaIdentityKeepsTheKeyDigestCorrect`.

**Cost.** One copy after such an interval. A digest that has already drifted needs `--replace-existing-items` once, because it cannot be told from another producer's items.
