# K403: capture sent a cancel request to the first listed host, not to its server

- **Found by** a developer (a model), while testing the fix of [K382](bug-K382-capture-leaves-server-in-socket-list.md).
- **How it showed.** On a connection to the second of two Unix sockets, `CancelRequest` dialed the first. From the code, the deadlock monitor then cancels nothing, and PostgreSQL can abort the application's transaction.
- **Cause.** For a Unix connection, pgconn dials the first host of its configuration. Only the later connections of an attempt have their server first.
- **Fix** (`redirectCancelRequests`). Once an SQL connection is established, its dialer uses the connection's remote address, as pgconn does for TCP.
- **Test.** `TestCancelRequestReachesALaterSocket`.
- **Cost.** None.
