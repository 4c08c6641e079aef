# K316: after a loss of WAL, capture can take another cluster's slot

**Ended by [one endpoint and a slot for each history](../capture-endpoint.md).** The rest of this entry describes the design before that.

Found by a developer (a model), as the rest of [K59](bug-K59-capture-takes-other-slot.md) and [K223](bug-K223-recreated-slot-after-lost-wal.md). **Not fixed.**

**How it shows.** While capture is stopped, the source is restored to a state without the slot. Another cluster's capture of the same name creates it, and confirms it between the first one's last saved commit and its saved position. The first capture then follows that slot without a copy, and keeps values that the restore has lost. If the slot is before that commit, it copies again, but drops the other cluster's slot.

**Cause.** Only its position identifies a slot as capture's own, and after a loss of WAL positions are used twice.

**Tried.** Refusing the slot while the source's WAL ends before the saved position. It helps only until the source has written as much WAL as it lost. It also stopped capture where it now recovers by itself, in `TestSlotThatIsCreatedAgainAfterALossOfWALCausesACopy`.

**Tried and reverted (1029ae2).** Capture drew a random odd position after each copy, saved it in its checkpoint, and confirmed only that plus multiples of 64 KiB. This told two captures' slots apart in all but 1 in 32,768 cases. But such positions lie inside records, which gave wrong answers after an ordinary failover ([K347](bug-K347-slot-confirmed-inside-record.md)), and before the last commit ([K349](bug-K349-slot-behind-last-commit.md)). A check of the timeline's switch point might have closed K347, but needs a saved timeline, and would leave both K349 and a part of this bug.

**Also considered.** A copy after every restart of the source removes the wrong answer, but also the use of failover slots. A random suffix in the slot's name is exact, but breaks documented statements and monitoring. A cold copy has the same timeline and system identifier. A heartbeat message that the slot must send again is exact, but pgoutput then sends every application's messages too, and an idle source never stops writing. A comment as a marker needs the publication's ownership, and a second slot is not synchronized to standbys unless it keeps WAL.

**Judged and not implemented: a negative marker.** Each capture would create a physical slot that reserves no WAL and has its cluster's id in its name, and refuse a logical slot beside another cluster's marker. It needs only `REPLICATION`, and would pass the test below. But it is not exact, and it harms ordinary users. The first three points were checked on PostgreSQL 18.6.

- A standby synchronizes the logical slot, but not the marker. After a failover the other cluster's slot is unmarked, and a failover is one of the ways to lose WAL.
- The marker counts against `max_replication_slots`. A source with exactly the documented room for two slots then refuses the temporary one, so every copy fails after an upgrade. A marker that is left out when there is no room proves nothing.
- It outlives the documented `pg_drop_replication_slot('genpin')`. It is not tied to one logical slot, so a remaining marker would refuse the slot that a released version creates later.
- It is always inactive, which the usual alert on `NOT active` reports, and which tools that remove unknown or inactive slots would drop.
- Released versions create no marker and respect none.

**Test.** `TestSlotOfAnotherClusterWithinTheLostWALIsRefused` is expected to fail.
