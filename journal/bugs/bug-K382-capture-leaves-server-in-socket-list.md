# K382: with a list of Unix sockets, capture did not stay with its server

Found by an independent tester (a model).

**How it showed.** Capture followed the second socket after a failover, and the former primary started with a hidden fence. After an `ALTER TABLE`, capture refused both servers and waited. No answer was wrong.

**Cause.** `moveHostToFront` matched only TCP addresses, so capture recorded the first listed socket as its server.

**Fix.** The first fix matched a socket by the identity of its file, since the listed directory can be a symbolic link.

That missed a socket whose path in the server's file system does not exist in capture's, as with a container's volume that is mounted at another path. Two such servers could also report one address,
so the second skipped the check for a pooler. The remote address of a Unix connection is now the path that capture has dialed (`wrapUnixDialer`), and is compared with the listed one.

**Test.** `TestMoveHostToFrontMatchesUnixSockets`, `TestMoveHostToFrontMatchesASocketThatWasBoundAtAnotherPath`.

**Cost.** None.
