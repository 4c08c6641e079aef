# K159: capture stops after `pg_upgrade`

**Ended by [one endpoint and a slot for each history](../capture-endpoint.md).** The rest of this entry describes the design before that.

Found by an independent tester (a model).

**How it showed.** Capture refused the slot that `pg_upgrade` had migrated, with the statement that drops it.

**Cause.** The upgraded server has another system identifier, and nothing tells its slot from [another cluster's](bug-K59-capture-takes-other-slot.md).

**Fix.** The behaviour is unchanged, since dropping the slot could harm another consumer. The manual now lists this stop.

**Tried.** Two servers went through `pg_upgrade`, one with capture's slot and one where another cluster had replaced it. Both slots then had the same positions, flags and statistics, and the publications were equal: the upgrade creates a slot anew from its name, plugin and flags. So no check can tell them apart. A mark on the publication needs its ownership, and outlives a slot that another consumer replaces. Using a second slot would leave the migrated one to keep WAL without bound.

**Also considered.** A second slot with the cluster's id in its name survives the upgrade, but also outlives a replaced slot. A mark in the slot's flags would be the same for most clusters. A slot that nobody has read since the upgrade may belong to a consumer that starts later.

**Test.** `TestSlotOnAnotherServerIsReplacedOnlyAfterItIsDropped`. `TestCaptureContinuesAfterPgUpgrade` is an expected failure, and checks that the printed statement helps.

**Cost.** One statement by the operator after `pg_upgrade`.
