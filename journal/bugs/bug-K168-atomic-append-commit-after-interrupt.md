# K168: `append --atomic` committed after Ctrl-C

- **Found by** an independent tester (a model).
- **How it showed.** With a stalled outbox, the command reported an interruption, and the input became visible later.
- **Cause.** The commit was sent behind unacknowledged parts.
- **Fix.** It is sent after their receipts. A commit that was sent cannot be recalled, so an interruption from then on reports that the whole input may be saved.
- **Test.** `TestInterruptedAtomicAppendReportsWhetherItSentTheCommit`.
- **Cost.** One round trip for each atomic append.
