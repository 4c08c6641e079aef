# K176: the source kept the temporary slot and the locks of a lost capture

Found by an independent tester (a model). The rest of K155 and K160.

**How it showed.** After a loss of capture's host during a copy, no new copy found a free slot, or DDL waited, for more than 200 s.

**Cause.** Only capture timed out a silent connection. The server used the kernel's defaults.

**Fix.** Capture's sessions set `tcp_keepalives_*` and `tcp_user_timeout` to 2 minutes in all. The latter also ends a live connection whose receive window stays closed, as it can with a low `backfill_events_per_second`. So it is off for the slot's stream, which has `wal_sender_timeout`, and for the rows of a copy that follows an interrupted one in the same process.

**Test.** `TestServerTimesOutTheConnectionsOfALostHost` and `TestCopyAfterAnInterruptedReadHasNoTCPUserTimeout` check the settings. Dropping packets needs root, so only the tester's script does that.

**Also considered.** A new instance could terminate its predecessor's sessions, but cannot tell them from those of another cluster's capture.

**Cost.** A copy that the outbox blocks for 2 minutes loses its connections once, and continues.

**Behind a proxy.** One that keeps the server's side of a connection open hides the loss, and DDL waits until it closes that side. This breaks no promise: capture requires a direct connection, and given a free slot, a successor copies and follows beside the remaining sessions (`TestCopyEndsBesideTheSessionsOfALostCapture`).
