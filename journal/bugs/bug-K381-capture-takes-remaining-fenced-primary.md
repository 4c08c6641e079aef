# K381: after a refusal of two primaries, capture took the fenced one when the other restarted

Found by an independent tester (a model). The fix of [K362](bug-K362-capture-prefers-promoted-fenced-standby.md) made this case of [K370](bug-K370-capture-stays-with-only-reachable-primary.md) reachable by an ordinary failover.

**How it showed.** With a read-only role, the former primary started fenced before capture had followed the new one. Capture refused both. When the new primary restarted, capture took the former one, and its old rows counted as fresh.

**Cause.** The refusal recorded nothing, and the saved timeline was still that of the former primary.

**Fix.** If several of the refused primaries pass the check of the saved timeline, capture from then on takes only a server that is known to be writable. It refuses any other, and names the remedy.

**Also considered.** Remembering the highest timeline would take a promoted and fenced standby whenever the real primary restarts.

**Not covered.** The refusal is kept in memory. A capture that starts while only the fenced server runs takes it (K370). A failure of the outbox skipped the record until [K386](bug-K386-refusal-not-recorded-without-outbox.md).

**Test.** `TestReadOnlyRoleRefusesEitherRemainingPrimaryUntilARestart`. It replaces `TestReadOnlyRoleWaitsUntilOnePrimaryRemains`, which required that capture takes the remaining server.

**Cost.** Availability: with a read-only role, capture needs a restart after such a refusal, also once the other server has stopped or become a standby.
