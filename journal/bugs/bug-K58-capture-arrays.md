# K58: arrays were not lists of their elements

Found by an independent tester (a model).

**How it showed.** An array of a dropped enum became one label, and `box[]` was split at commas. On 8aafbad, `box[]` and arrays of arrays were one string instead.

**Cause.** Types were looked up in the newest catalog, and `typdelim` was ignored.

**Fix.** Since 8aafbad a retyped column is copied. The parser now uses the type's delimiter, by exchanging it with the comma around pgtype's parser.

**Test.** `TestArraysAreListsWhateverTheirDelimiter`, `TestArrayOfADroppedEnumGivesALabelForEachElement`.

**Cost.** None.
