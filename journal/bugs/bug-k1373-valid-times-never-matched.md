# K1373: valid times never matched a predicate

**Found** by a tester (a model) on real processes.

**How it shows.** A range of times silently omitted `2016-12-31T23:59:60Z`, and a time with 12 fractional digits.

**Cause.** The parser took neither, so the property counted as of another type.

**Fix.** [From format version 5 on](../search-rules-by-generation.md), a leap second at 23:59 UTC sorts between its neighbours, and all digits count. The vector index keeps these keys in a column of their own, which earlier generations do not read.

**Cost.** One more map lookup for each comparison of times and segment.

**Tests.** `TestTimeKeysCompareInstants`, `TestGenerationKeepsTheSearchRulesOfItsFormat`.
