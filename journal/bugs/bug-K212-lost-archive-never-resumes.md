# K212: the archive never resumes after the loss of the backup location

**Found by** one failure of `TestLostArchiveBeginsWithTheOldestGenerationOfTheLog` under load: the writer repeated "the log entries were trimmed" for ever.

**Cause.** The writer searched for the start of its logs by reading single generations. One without entries of a trimmed partition can be read although later ones cannot, so every segment from there failed. Unreleased code.

**Fix.** The search builds whole segments, so its result can be written.

**Test.** The same test, which now begins with 400 generations without entries.

**Cost.** After such a loss, each step of the binary search reads up to 32 MiB.
