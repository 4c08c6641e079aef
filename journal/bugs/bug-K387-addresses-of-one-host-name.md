# K387: capture took the first primary among the addresses of one host name

Suspected from reading the code, and confirmed by a developer (a model) with the test below, which has two real servers and its own lookup function.

**How it showed.** One name in the connection string had the addresses of a former primary, fenced or not, and of the new one. Capture took the first.

**Cause.** Capture counted the names of the list, so one name got no check of fences, timelines or other primaries.

**Fix.** Before it selects a server, capture replaces each name that has several addresses of one family by those addresses. Each keeps the name for TLS. Further connections start at the selected address.
Addresses that lead to one server count as one. This fix caused [K414](bug-K414-host-name-keeps-fenced-former-primary.md) and [K416](bug-K416-unroutable-addresses-count-as-servers.md).

**Not covered.** One IPv4 and one IPv6 address count as one server, as `localhost` needs. A server whose address the name no longer has is not in the list.

**Test.** `TestAddressesOfOneHostNameAreComparedAsServers`, `TestHostNameWithOneAddressOfEachFamilyIsOneServer`.

**Cost.** One more lookup of each name for a selection. A name with several addresses has the costs of a list ([K362](bug-K362-capture-prefers-promoted-fenced-standby.md), [K370](bug-K370-capture-stays-with-only-reachable-primary.md)).
