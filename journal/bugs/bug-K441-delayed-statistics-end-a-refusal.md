# K441: a write from before a switchover ended the refusal of the fenced former primary

Found by an independent tester (a model). The fourth rule of [K415](bug-K415-comparison-ends-healthy-stream.md) caused it, and it was never released.

**How it showed.** With a read-only role, capture saw a fenced former primary and the new one, which then restarted. About 10 s after the former primary's last commit capture followed it again, and its old rows counted as fresh.

**Cause.** PostgreSQL reports the statistics of an idle backend up to 10 s late, so an old write looked like a new one.

**Fix.** The rule is undone: no write ends the refusal of [K381](bug-K381-capture-takes-remaining-fenced-primary.md). A delay would not be exact, since a backend reports nothing while it is in a transaction.
A comparison that makes capture leave its server, and that has reached both primaries, now also starts that refusal. Before, the other primary had to be reachable at the next attempt too.

**Not covered.** A late report can still end a wait on an unfenced former primary, or on one that gave the comparison no connection, while the new one is unreachable. That is the open case of [K370](bug-K370-capture-stays-with-only-reachable-primary.md).

**Test.** `TestDelayedStatisticsDoNotEndTheRefusalOfAServerWithAHiddenFence`. `TestReadOnlyRoleReturnsToItsServerAfterAWriteThere` is now expected to fail.

**Cost.** Availability: with a read-only role, capture needs a restart after it has left its server for a listed standby that was promoted for a test and written.
