# K1372: a word of every document ranked by id

**Found** by a tester (a model) on real processes.

**How it shows.** A word in all of 3,001 documents gave each the score 1/1024, so the answer was the lowest ids.

**Cause.** Scores were sums of integer points, and such a word's weight was below one point. Lengths were also rounded to 5 bits.

**Fix.** [From format version 5 on](../search-rules-by-generation.md), the points only select candidates. Those get their BM25 score in floating point, from the exact length. The points are scaled to the query's highest weight, so they still exclude rows for a query of common words.

Scaling alone would fail for a common word beside a rare one. A least weight would distort the order among the documents with the rare one.

**What remains.** Occurrences beyond the 255th in a document are ignored, and the weights come from a sample.

**Cost.** `BenchmarkRealTexts` with 300,000 synthetic texts of Zipf-distributed words, three alternating runs on a busy machine:

| Search, µs | Before | After |
|---|---|---|
| No filter | 235, 237, 222 | 254, 269, 264 |
| A third of the documents | 264, 237, 234 | 301, 264, 308 |
| A thousandth | 90, 89, 80 | 97, 98, 104 |

That is about 15%. The index grew from 806 to 809 bytes a document.

**Test.** `TestWordOfEveryDocumentRanksByBM25`.
