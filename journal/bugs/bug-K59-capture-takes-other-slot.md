# K59: capture dropped another cluster's slot

Found by an independent tester (a model).

**How it showed.** A capture that was interrupted, or whose slot was dropped, later dropped the slot that another cluster had created under the same name. The reproduction passed on 8aafbad only because the victim copied everything again.

**Cause.** A checkpoint claimed every slot of its name in its database.

**Fix.** A slot is the stream's only if it is a `pgoutput` slot of this database at or before the highest position that the stream has saved. To make that hold from the start, capture creates a temporary slot, saves its position, and then copies it to the permanent name. Any other slot is refused, with the statement that drops it.

**Test.** `TestInterruptedCaptureDoesNotTakeTheSlotOfAnotherCluster`, `TestRetiredCaptureDoesNotTakeTheSlotOfAnotherCluster`, `TestSlotOfAnotherKindIsNotDropped`, `TestInterruptedCaptureReplacesItsOwnInvalidatedSlot`. `TestRestoredClusterGetsWhatItsArchiveLacked` and the operation `advance_slot` now expect the refusal first.

**Also considered.** A random suffix in the slot's name would be exact even where a restore of the source has lowered the positions ([K316](bug-K316-other-slot-in-lost-wal.md)), but breaks documented statements and monitoring, and a restored cluster would share it anyway. Slots have no comment or owner.

**Cost.** After a restore of the cluster, the operator drops the slot, since the original cluster may still use it. The first copy also needs the second slot for a moment.
