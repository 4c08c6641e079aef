# K156: changes under a temporary parent were lost

Found by an independent tester (a model).

**How it showed.** Under `publish_via_partition_root`, an update was missing for good after its table was attached as a partition and detached again.

**Cause.** The slot sent the row under the parent's OID, and the detached table's version caused no copy.

**Fix.** Under that option, any new version of the table's catalog row causes a copy.

**Test.** `TestChangesThatWerePublishedUnderATemporaryParentAreCopied`.

**Also considered.** Refusing the option would stop publications that work.

**Cost.** Under that option, `GRANT` and harmless `ALTER TABLE` statements also cause a copy.
