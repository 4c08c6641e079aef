# K6: a value differed as property and as label

Found by an independent check of the first release.

**How it showed.** `numeric` 19.90, `float8` 1e15, `real` 0.00001 and `jsonb` lists gave labels that no filter from a walk matched.

**Cause.** Labels used PostgreSQL's text, and filters the property's.

**Fix.** Already fixed in 8aafbad, by [one conversion](../value-conversion.md).

**Test.** `TestIDsAndFiltersAgreeWithEqualityInSQL`, and the tests of `internal/capture/mapping/convert_test.go`.
