# K696: ranges over long lists of times ran into the deadline

**Found by** an independent tester (a model): 64 ranges over 500 recent documents with 1,000 times each failed with `STORE_UNAVAILABLE` after 5 s.

**Cause.** A tail keeps a property's keys in a map, and each range visited all of them: 32 million comparisons.

**Fix.** A range is open at one end, so a row matches if its lowest or its highest key does. A tail keeps those two for each row.

**Test.** `TestRangeOnATailDoesNotVisitTheKeysOfLists`, and `TestPredicatesAgreeWithNaiveEvaluator` for the results.

**Cost.** 40 bytes for each property of a row, until the tail is merged.
