# K27: Python reads failed on a silent connection, and hung after a fork

- **Found by** an earlier run.
- **How it showed.** Every read failed for 100 s.
- **Cause.** The client relied on gRPC's channel.
- **Fix.** The rewrite of the Python transport had fixed both: it pings and replaces a silent connection, and drops inherited ones.
- **Test.** `test_silent_connection_is_replaced`, `test_forked_workers_share_a_client_but_no_producer`.
- **Cost.** None.
