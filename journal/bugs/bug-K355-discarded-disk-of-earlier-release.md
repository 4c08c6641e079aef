# K355: a replica serves a discarded disk that an earlier release wrote

- **Found by** an independent tester (a model).
- **How it showed.** While the outbox was down, a replica started on a disk of 973879a with a longer, discarded history. Default reads returned its contents.
- **Cause.** Such a disk has only the term of its last generation, which overlapped no published range. Any directive then counted as confirmation ([K292](bug-K292-replica-serves-before-the-comparison.md)).
- **Fix** (`checkUncomparedData`). A directive that has terms confirms only the generations up to a shared term.
- **Tests.** `TestUncomparedDataNeedsAMatchWithTheTermsOfADirective`. The tester also found that no test covered the same rule for a replica that is ahead of the outbox; `TestReplicaAheadOfTheOutboxNeedsAMatchingTerm` does.
- **Cost.** A replica that first starts with this release during an outage of the outbox refuses reads if its last term is not among the published ones.
