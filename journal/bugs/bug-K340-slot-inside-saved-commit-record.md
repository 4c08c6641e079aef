# K340: an abandoned history's slot inside the last saved commit record was followed

**Found by** an independent tester (a model), as the rest of [K139](bug-K139-capture-diverged-primary.md).

**How it showed.** The source was restored to a cold copy, committed one update, and was replaced by the first history again. That history's slot lay inside the update's commit record. Capture made no copy, and served the lost update as fresh.

**Cause.** `findGap` takes a slot beyond the start of a commit record as having the commit, but `trackDivergence` recorded a divergence only from the record's end on.

**Fix.** Both use `isConfirmedAt`. Within one history, no position before a commit is beyond the start of its record, so an ordinary commit records no divergence.

**Test.** `TestSlotOfAnAbandonedHistoryDoesNotConfirmACommit`.

**Cost.** None.
