# K139: the slot of a diverged former primary was accepted

Found by an independent tester (a model).

**How it showed.** After a failover to a lagging standby and a return to the old primary, reads mixed both histories and counted as fresh.

**Cause.** Any slot between the last saved commit and the saved position counted as proof of the same history. That fails once capture has confirmed a slot in another history.

**Fix.** The checkpoint keeps the highest position that it ever had. A new state at or before it shows that the history has diverged, and records that position as the highest that an abandoned slot can have. On another run of the server, a slot up to there proves nothing, so capture copies.

**Test.** `TestReturnToADivergedPrimaryCopiesAgain`.

**Also considered.** Timelines do not tell two restored disk snapshots apart.

**Cost.** 24 bytes in each checkpoint. Until the slot has passed the lost WAL, a restart of the source can cause a needless copy.
