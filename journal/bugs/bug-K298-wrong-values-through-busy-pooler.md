# K298: capture saved wrong values through a busy transaction pooler

Found by an independent tester (a model). It was an unreleased regression of the fix of K285.

**How it showed.** Behind a busy PgBouncer in transaction mode, about 1 start in 50 saved a copy with the database's output settings: `{0.3}` for `{0.30000000000000004}`.

**Cause.** The pool reuses backends last in, first out. If another client released one after the first query, all 8 comparisons passed. The copy then ran on a backend without capture's settings.

**Fix.** Every transaction of a copy applies `sessionSettings` itself. Every second comparison also reads the process id after the probe has released its backend.
In the tester's script, the first change alone gave 15 correct copies and no wrong one in 754 starts. With both, 911 of 911 starts were refused.

**Not covered.** The refusal is still statistical. A pool that passes it may give capture's session settings to other clients.
That is inherent: a pool that assigns the same backend in every comparison answers exactly as a session pool does, which capture must accept. It breaks no promise about data, because each transaction of a copy has the settings.
`docs/capture.md` requires a direct connection, and now says that the check can miss.

**Test.** `TestCopyTransactionRestoresLostSessionSettings`, `TestTransactionPoolIsRefusedInEitherOrderOfReuse`.

**Cost.** One statement for each connection of a copy. Behind a proxy, 4 more round trips for each check.
