# K99: the repair of a large log filled the disk

- **Found by** an independent tester (a model).
- **Symptom:** a member whose damaged log took over half of its disk exited at every start.
- **Cause:** the damaged log was kept until the copy was complete.
- **Fix:** a member at its reserve removes the damaged segments once all peers have answered and a copy is running. The directory stays, so the member
  still counts as damaged. With enough space, or while recovery is blocked, nothing is removed.
- **Test:** `TestRepairWithoutSpaceRemovesTheDamagedLogOnceItHasASource`.
- **Cost:** if the source is lost during such a copy, the damaged segments are no longer there to be salvaged by hand. Coordinators have no reserve and keep them.
