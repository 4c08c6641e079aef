# K374: capture's comparison of servers ended before the last host

Found by an independent tester (a model) in the fix of [K348](bug-K348-role-setting-hides-fence.md), never released.

**How it showed.** An unfenced former primary was first in the list, the second server refused the login, and the third was the primary. Capture served the first one's old rows as fresh. The list A,B,A skipped B.

**Cause.** The search ended at the first error, and continued after the last entry of a host.

**Fix.** With [K362](bug-K362-capture-prefers-promoted-fenced-standby.md), capture connects to each later server separately, and so refuses the two primaries.
A refused login before the first primary still ends the attempt with that error, as in libpq.

**Test.** `TestOtherPrimariesAreFoundAfterARefusedOrRepeatedServer`.

**Cost.** That of K362.
