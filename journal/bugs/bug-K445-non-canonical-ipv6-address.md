# K445: IPv6 addresses in a non-canonical form disabled the comparison of servers

Found by an independent tester (a model). 96146e8 gives the wrong answer too.

**How it showed.** The connection string listed `fd00:0:0:0:0:0:0:3,fd00:0:0:0:0:0:0:2`. While the primary was down, capture took the former one on a lower timeline and stayed, and its old rows counted as fresh.

**Cause.** Capture compared the text of each host with that of the connection's remote address. None matched, so it took the first host for its own and left that one out of the comparison.

**Fix.** It compares parsed addresses, without their zone.

**Test.** `TestHostIsFoundByAnyTextFormOfItsIPv6Address`.

**Cost.** None.
