# K54: old minor releases lost updates

Found by an independent tester (a model).

**How it showed.** PostgreSQL 15.5 sent NULL as the old value of a column that was added with a default.

**Cause.** Capture accepted every minor release.

**Fix.** Capture refuses releases before 15.14, 16.10 and 17.6. From PostgreSQL's release notes and history:

| Bug of logical decoding | Fixed in |
|---|---|
| NULL for a missing attribute | 15.6, 16.2 |
| A new slot can start inside a transaction | 15.8, 16.4 |
| Changes are lost beside DDL that takes no strong lock | 15.13, 16.9, 17.5 |
| That fix can exhaust the sender's memory | 15.14, 16.10, 17.6 |
| A slot's snapshot includes an unfinished commit | 15.20, 16.16, 17.12, 18.7. Capture [avoids it](bug-K141-capture-copy-of-waiting-commit.md) |
| Catalog changes of an aborted subtransaction are remembered | The same. Upstream knows of no wrong output, so it is not required |

**Test.** `TestMinorVersionsWithDecodingBugsAreRefused`.

**Cost.** Users of older minor releases must update PostgreSQL.
