# K262: capture lost or misread a write that spanned a catalog change and a snapshot

Found by an independent tester (a model).

**How it showed.** A transaction wrote a row, an enum value was renamed or the table returned to the publication, a copy took its snapshot, and then the transaction committed. The item kept the old name, or lacked the update.

**Cause.** The slot decodes a row with the catalog at the time of its write. Capture assumed that every commit after a snapshot had the snapshot's catalog.

**Fix.** A snapshot is taken again if the publication or a mapped type has changed since before its slot was created. Every transaction that commits after the snapshot began to write later than that.
Other DDL locks out the table's writers, and comparing whole versions would starve a copy beside repeated truncations.

The same mistake occurred without a copy: only commits before the plan's position were checked for a new enum value that had been renamed. Capture now takes that position after the table's running writers have ended.

**Test.** `TestWriteBeforeACatalogChangeCommitsAfterTheSnapshot`, `TestWriteOfARenamedNewEnumValueCommitsAfterCaptureStarts`.

**Cost.** Another snapshot after such DDL. After `ALTER TYPE ... ADD VALUE`, staleness grows until the transactions that are writing to a table with that type have ended.
