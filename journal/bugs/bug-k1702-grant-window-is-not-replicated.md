# K1702: a gateway trusted a confirmation for longer than a declaration waited

**Found by** a tester (a model) who attacked the fix of K1323, on real processes.

**How it showed.** `grant_window` was shortened on the coordinators first, which the manual had just come to permit. A gateway that was cut off then served a new source's data as fresh for 8 s.

**Cause.** Only the sum of the settings was replicated. `AnnounceSources` waited for the coordinator's own `grant_window`, and the gateway went by its own.

**Fix.** `grant_window` is replicated like [the retention window](bug-k1323-lease-window-is-not-replicated.md). A declaration waits for the committed one, and a gateway trusts a confirmation for no longer than the announced one.

**Cost.** 6 bytes in each request and 7 in each answer of a leader.

**Not changed.** The estimates for pacing backfills and for a snapshot's budget still use the local settings. A replica enforces its budget by itself.

**Test.** `TestDeclarationWaitsForTheGatewaysLongerGrantWindow`.
