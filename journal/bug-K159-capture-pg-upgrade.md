# K159: capture stops after `pg_upgrade`

Found by an independent tester (a model).

**How it showed.** Capture refused the slot that `pg_upgrade` had migrated, with the statement that drops it.

**Cause.** The upgraded server has another system identifier, and nothing tells its slot from [another cluster's](bug-K59-capture-takes-other-slot.md).

**Fix.** The behaviour is unchanged, since dropping the slot could harm another consumer. The manual now lists this stop.

**Test.** `TestSlotOnAnotherServerIsReplacedOnlyAfterItIsDropped`.

**Cost.** One statement by the operator after `pg_upgrade`.
