# K416: unroutable addresses of a host name counted as missing servers

Found by an independent tester (a model). The fix of [K387](bug-K387-addresses-of-one-host-name.md) caused it, and it was never released.

**How it showed.** One server's name had one IPv4 and two IPv6 addresses, and capture's machine had no IPv6 route. Capture did not start on a read-only database, and waited for a write after a move to another system.

**Cause.** Each address counted as a server, and the IPv6 ones never answered.

**Fix.** Capture ignores a name's addresses of one family if it has a route to none of them, and to one of the other family. It looks up a route by connecting a UDP socket, which sends nothing.

**Not covered.** An address that has a route and does not answer counts as an unreachable server, as in a list.

**Test.** `TestAddressFamilyWithoutARouteIsIgnored`.

**Cost.** One socket for each address of such a name at each lookup.
