# K197: a halted outbox answers from old disks

**Found by** an independent tester (a model). Set 0 ran on old disks and had halted, but `GetStream` and `OpenStream` returned an old position, and an epoch that the right disks had used.
Once those were back, the producer's new transaction was acknowledged as a duplicate, and was never applied.

**Cause.** The [head check](bug-K35-appends-on-shortened-history.md) and the halt held back cuts, and in set 0 nothing else. Stream states, epochs, chunks, duplicates, the schema and refusals need no new cut.

**Fix.** `syncHead`, which these answers and each partition's term begin with, waits for the head check and fails after a halt. A term that has begun also refuses requests after a halt.
Only the check itself, subscriptions and the health check use an unchecked head. An old head's generations are a prefix of the right ones, and the check needs a replica that has one.

**Test.** `TestOldDisksAnswerNoRequestBeforeTheHeadCheckOrAfterAHalt`, `TestHaltLeavesTheOutcomeOfACommittedRequestUnknown`. The fixture's stand-in for the coordinators used to report
generation 1, which every sequencer has. It now reports the highest head before the power loss (`TestFixtureHaltsASequencerThatHasLostACut`).

**Cost.** After a majority of set 0 has restarted, all calls of `AppendService` wait for the coordinators and one replica, as appends did.

The check compares generations, so [each `OpenStream` has one](bug-K74-coordinators-publish-backwards.md).
