# K199: different `citext` keys gave one id

Found by an independent tester (a model).

**How it showed.** In a `LATIN1` or `SQL_ASCII` database with the `C` locale, the rows `Émile` and `émile` overwrote each other.

**Cause.** Capture judged the source's `lower()` by one letter, which outside UTF-8 was `A`, and then applied Unicode's rules. Lithuanian, and another version of Unicode, depart from them too.

**Fix.** Capture asks the source for the lower case of every character. If none outside ASCII has one, it folds only A to Z. Otherwise a character on which the source and Go disagree makes a value invalid.

**Test.** `TestCaselessKeysFollowTheLocaleOfTheSource`.

**Also considered.** Converting with the source's table would accept more values, but cannot express rules that depend on the neighbouring characters.

**Cost.** One query of about 0.1 s for each connection that describes a table with a `citext` column. Outside UTF-8, the upgrade copies such a table again, and may ask for `--replace-existing-items` if its ids had collided.
