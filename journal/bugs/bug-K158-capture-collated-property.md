# K158: a filter from a case-insensitive property missed documents

Found by an independent tester (a model).

**How it showed.** The SQL join found a document that the filter did not.

**Cause.** Compared columns were judged by their types alone.

**Fix.** A nondeterministic collation counts as a type that disagrees with every string type, so the mapping or the filter is refused.

**Test.** `TestFilterFromAPropertyWithANondeterministicCollationIsRefused`.

**Cost.** Such filters fail with `INVALID_ARGUMENT`.

**JSON labels.** A JSON string compares as text, so `json` and `jsonb` disagree in the same way with such a collation, and with `citext`. Both pairs are refused too (`TestFilterBetweenCaselessTextAndJSONIsRefused`).
