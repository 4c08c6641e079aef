# K415: the comparison of servers ended a healthy stream

**Ended by [one endpoint and a slot for each history](../capture-endpoint.md).** The rest of this entry describes the design before that.

Found by an independent tester (a model). The fix of [K370](bug-K370-capture-stays-with-only-reachable-primary.md) caused it, and it was never released. Staleness stayed true, and grew.

| How it showed | Cause | Fix |
|---|---|---|
| The selected server had no free connection, and an idle former primary started. Capture left, and could not return | The connection that reads the selected server's statistics fell back to the other host, which looked like a failover | It dials only the selected host. If that fails, only a write on another primary ends the stream |
| A former primary refused one `INSERT` and was stopped. Capture waited for a write | The counts of written rows include aborted ones | A write counts only if `n_mod_since_analyze`, which has only committed rows, or the number of `ANALYZE` runs has changed too |
| After a failover to a lagging standby, the former primary ran without a write and was stopped. Capture kept waiting | Only a write or an answer of every server ended the refusal | It also ends when no other primary is reachable, if the selected server is known to be writable. That is the rule of [K381](bug-K381-capture-takes-remaining-fenced-primary.md) |
| With a read-only role, a standby was promoted for a test, written and stopped. Capture refused the busy primary until a restart | The refusal of K381 came before the check for writes | A write on the server that capture has left ends that refusal, if it follows the last sight of both primaries |

The fourth fix caused [K441](bug-K441-delayed-statistics-end-a-refusal.md), and is undone, so that case is **open**. `TestReadOnlyRoleReturnsToItsServerAfterAWriteThere` is expected to fail.

**Kept on purpose.** After a committed write on another primary, or with a hidden fence, stopping the other server does not end the wait: it may be the application's primary, restarting. The docs now say so.

**Test.** `TestServerWithoutAFreeConnectionIsLeftOnlyAfterAWriteOnAnother`, `TestOnlyACommittedWriteOnAnotherPrimaryRevokesTheSelection`,
`TestRefusalBesideAnIdlePrimaryEndsWithItOnlyForAWritableServer`.

**Cost.** The third row also fits an unfenced standby that was promoted for a test, while an idle primary returns and stops again. Capture then goes back to the standby, which is the open case of K370.
