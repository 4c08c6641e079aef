# K117: an unmapped table without columns stopped capture

Found by an independent tester (a model).

**How it showed.** An insert into it stopped capture for good.

**Cause.** The library's parser refused the short message.

**Fix.** Already fixed by the rewrite in 8aafbad ([change capture](../change-capture.md)): rows of unmapped tables are skipped unparsed.

**Test.** `TestUnmappedTableWithoutColumnsIsIgnored`.
