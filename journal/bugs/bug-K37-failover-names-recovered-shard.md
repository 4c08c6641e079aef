# K37: after a coordinator failover, errors named a shard that had recovered

**Found by** a fault run, and then documented as an exception. The feature shard blocked publication and recovered as the leader died; for 500 ms errors still named it.

**Cause.** While a new leader awaits reports, the gateway kept the shard that the previous leader had named, without any evidence.

**Fix.** The gateway keeps that shard only while no replica of it has reported a durable generation above the published one. Its probes bring these ten times a second. Otherwise it names the new leader, which is then what publication waits for. Never keeping the shard was rejected: a dead shard would go unnamed at every failover.

**Test.** `TestShardThatRecoversDuringAFailoverIsNoLongerNamed`, on a simulated clock.

**Cost.** None. A host reports one durable generation, so a shard that is restoring beside healthy ones on its host is not named during those 500 ms.
