# K309: valid leases fail while only the outbox is on old disks (open)

- **Found by** an independent tester (a model), who tested the fix of [K299](bug-K299-replica-ahead-of-the-outbox.md).
- **How it shows.** Leased, default and `max_staleness` reads get `STORE_UNAVAILABLE` for a store without a fault, until the outbox has its right disks back. That breaks P5, in 2 of 2 runs.
  It is a regression: before that fix these reads were answered correctly. The fix stays, because K299 gave wrong answers.
- **Cause.** A shard that is ahead of the outbox cannot tell whose disk is the old one, so it refuses all reads.
- **No fix was tried**, for lack of time.
- **To try.** Commit the term with the published generation and send it with each read, as proposed for [K292](bug-K292-replica-serves-before-the-comparison.md). A shard that has the same term for that generation could then answer, whatever the outbox's head.
- **Test.** `test/knownissues/K309_old_outbox_disks_fail_leased_reads.py` is the expected failure. Its control restarts the outbox on its own disks.
