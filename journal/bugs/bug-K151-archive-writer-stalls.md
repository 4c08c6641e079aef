# K151: one follower's hung or missing backup mount stops the archive silently

**Found by** an independent tester (a model): after 70 s no failure was counted, and a restore had 330 of 2,055 old transactions.

**Cause.** The writer was selected by its health alone, and a missing mount even lets its writes succeed. Unreleased code.

**Fix.** The other nodes already list the archive every 10 s. If it stays behind and unchanged for two listings, they count a failure and write it themselves for about a minute, then give the selected writer another chance. Asking the writer whether its writes succeed would not notice the missing mount.

**Test.** `TestAnotherNodeArchivesIfTheWriterUsesAnotherLocation` and `TestSubstitutionBeginsAfterAStallAndEnds` in `internal/outbox`.

**Cost.** While the fault lasts, two nodes upload, and the archive is up to 30 s behind instead of 2 s. `GenpinArchiveFailing` then names the nodes that substitute; their log names the cause.
