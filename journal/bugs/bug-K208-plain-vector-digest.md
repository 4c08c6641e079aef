# K208: filling a NULL vector made a later `TRUNCATE` stop capture

Found by an independent tester (a model).

**How it showed.** With `STORAGE PLAIN` and the default replica identity, the copy reported another producer's items.

**Cause.** The slot does not send the previous vector. Capture assumed that the row had a document, so its digest of ids drifted.

**Fix.** A vector column that can be NULL, or invalid under `on_invalid: omit`, must be in the replica identity. Capture prints the statement.

**Test.** `TestVectorThatDecidesWhetherADocumentExistsNeedsTheReplicaIdentity`.

**Also considered.** Asking the cluster for the document needs a point read, which documents lack.

**Cost.** Such a table needs `REPLICA IDENTITY FULL` at the upgrade. A digest that has already drifted needs `--replace-existing-items` once.
