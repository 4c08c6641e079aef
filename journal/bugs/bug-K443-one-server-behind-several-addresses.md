# K443: one server behind a host name with several addresses is refused like a fenced one

**Ended by [one endpoint and a slot for each history](../capture-endpoint.md).** The rest of this entry describes the design before that.

**Open.** Found by an independent tester (a model). It is a cost of [K387](bug-K387-addresses-of-one-host-name.md) and [K414](bug-K414-host-name-keeps-fenced-former-primary.md); 96146e8 follows the server. Staleness stays true, and grows.

**How it shows.** Every address of the name leads to one server. Capture waits if the database is read-only for all roles, or if its role is read-only and the server is on a lower timeline than the saved one.

**Cause.** Such a name counts as a list, and the checks of fence and timeline refuse the server.

**Considered.** Skipping the checks when all addresses lead to one server. A pair of proxies that still lead to the fenced former primary looks the same, and capture would stay there with a wrong answer (K414). So it waits.

**Workaround.** Give one address of the server. For a read-only database, `target_session_attrs=primary` is enough.

**Test.** `TestReadOnlyServerBehindTwoAddressesIsFollowed` is expected to fail.
