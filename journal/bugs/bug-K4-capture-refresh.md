# K4: the documented refresh wrote nothing

Found by an independent check of the first release.

**How it showed.** `UPDATE t SET id = id` wrote nothing beside a trigger, or for items of key columns only.

**Cause.** A refresh was recognized as an update that changes no column.

**Fix.** Already fixed by the rewrite in 8aafbad ([change capture](../change-capture.md)): capture copies a table by itself, so no refresh exists.

**Test.** `TestNewMappingGivesItemsForUnchangedRows`.
