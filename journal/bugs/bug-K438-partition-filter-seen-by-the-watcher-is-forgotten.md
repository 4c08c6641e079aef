# K438: capture forgot a partition's filter that only the watcher had seen

Found by an independent tester (a model). A part of K396. Fixed.

**How it showed.** The filters were gone before the next attempt could connect. Of two filtered tables only the first was copied, and after a restart none. Filtered rows kept their old values, as fresh.

**Cause.** The watcher returned only the first table, in a `copyNeededError`, which is kept in memory.
The tester also saw in the code that `resumeCopy` ignores `copyCauses`, so a transient failure in recording a filter could let an interrupted copy resume.

**Fix.** The watcher returns all filtered tables, and the same attempt invalidates them in the checkpoint, which needs no connection to the source.
They stay in `filteredTables` until that succeeds, and a later attempt repeats it before it resumes a copy or follows the slot.

**Test.** `TestPartitionFiltersThatOnlyTheWatcherSeesAreRememberedAfterARestart`. The repetition after a transient failure has no test.

**Cost.** None. If capture ends between its probe and the acknowledgement of that checkpoint, the filter counts as unobserved (K396).
