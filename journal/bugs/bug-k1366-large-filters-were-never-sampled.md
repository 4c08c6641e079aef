# K1366: searches with a large filter were never sampled

**Found** by a tester (a model) on real processes.

**How it shows.** With a filter of 800 UUIDs in every search, the recall stayed at 0.5 for a target of 0.95. The status reported 0.99, from stored vectors.

**Cause.** A host left searches above 24 KiB out of its sample, so they got an effort that was measured on others.

**Fix.** A search is now either sampled or exact. The sample has a budget of 32 MiB, and stays uniform: each search draws a priority, and the highest that fit remain. A search with more than 256 KiB of filters and predicate, about 5,800 UUIDs, is exact from format version 5 on. The budget holds over 100 of the largest sampled searches.

**Cost.** A sample can take 32 MiB instead of 12, and the controller keeps one for each of four classes. A search above 256 KiB costs as much as an exact one. Other searches add up the lengths of their labels, and no longer increment a shared counter.

**Tests.** `TestSampleHasLargeSearchesInTheirProportion`, `TestSearchIsExactUnlessTheCalibrationCoversIt`.
