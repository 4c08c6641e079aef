# K437: capture missed a partition's filter while a mapped table or column was missing

Found by an independent tester (a model). A part of K396. Fixed.

**How it showed.** Capture had stopped because a column of another table was renamed. A partition's row filter existed during several retries. After both were reverted, capture made no copy, and served a filtered row's old value as fresh.

**Cause.** `describeCatalog` returned the first error of `describeTable`, so nothing looked at the filters.

**Fix.** It describes every table as far as possible, and returns a `partitionFilterError` in preference to other errors. `recordPartitionFilters` handles that error for the whole attempt.

**Test.** `TestPartitionFilterIsRememberedWhileATableCannotBeDescribed`.

**Cost.** If there are several causes of a stop, a partition's filter is reported first.
