# K264: two `citext` rows gave one item

Found by an independent tester (a model).

**How it showed.** A unique index with `text_pattern_ops` admitted `Ann` and `ann`. Both gave the id `ann`, and deleting one row deleted the item of the other.

**Cause.** Capture took any unique index as proof that ids differ, whatever its operator class.

**Fix.** An index that compares a `citext` column as another type does not count. A table with no other key is refused.

**Not covered.** An operator class that a superuser has written with another equality for the column's own type.

**Test.** `TestUniqueIndexThatAdmitsTwoRowsWithOneIDIsRefused`.

**Cost.** Such a table needs a unique constraint. If it has one that is newer than the index, the upgrade copies it once.
