# K323: every connection waits for a first host that is powered off

Found by an independent tester (a model).

**How it showed.** After a failover from a host that dropped packets, each new partition stopped capture for 100 s, and each copy held its lock for 20 s.

**Cause.** Each of the 8 to 10 connections started at the first host, and waited for the connect timeout of 10 s.

**Fix.** Further connections, and the next attempt (K322), try the host of the first connection first. The case now takes 11 s after the promotion, and 2 s for a partition.

**Not covered.** The addresses of one host name keep the resolver's order.

**Test.** `TestFurtherConnectionsSkipAnUnavailableHost`.

**Cost.** None beyond that of K322.
