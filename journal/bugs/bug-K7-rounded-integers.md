# K7: integers above 2^53 were rounded

Found by an independent check of the first release.

**How it showed.** A filter from a walk returned another account's document.

**Cause.** Several conversions went through a float64.

**Fix.** Already fixed in 8aafbad, by [one conversion](../value-conversion.md) that keeps a number exactly or refuses it.

**Test.** `TestIDsAndFiltersAgreeWithEqualityInSQL`, `TestInvalidValuesStopOrAreOmitted`, and the cases of `internal/values/valuestest`.
