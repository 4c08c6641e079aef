# K444: a refusal of two primaries outlasts the removal of one from DNS

**Ended by [one endpoint and a slot for each history](../capture-endpoint.md).** The rest of this entry describes the design before that.

**Open.** Found by an independent tester (a model); 96146e8 continues. Staleness stays true, and grows.

**How it showed.** With a read-only role, capture saw two primaries behind one name. The operator stopped the former one and removed its address, and capture followed the other. After the address had returned, capture refused the primary at its next restart.

**Cause.** A name with one address bypassed the refusal of [K381](bug-K381-capture-takes-remaining-fenced-primary.md), and did not clear it.

**Considered.** Clearing the refusal when the name has one address. Health-checked DNS that drops the restarting primary looks the same, and capture would take the fenced one ([K442](bug-K442-host-name-down-to-one-address.md)).
Since that fix the refusal holds without interruption, as for a list, so the operator sees it at the switchover.

**Workaround.** Restart capture while the application's primary is the only running one, as the message says.

**Test.** `TestReadOnlyRoleContinuesWhenDNSRemovesTheFormerPrimary` is expected to fail.
