# K107: a corrupt page is never restored

**Found by** an independent tester (a model): after one flipped bit the replica reloaded without end.

**Cause.** Every SQL error was `ErrUnavailable`, and `Load` does not read the damaged page.

**Fix.** SQLSTATE XX001 and XX002, from any call, are remembered. The next `Collect` causes a reload, whose `Load` returns `ErrCorrupt`, so the runtime empties the tables and restores. 58P01 (undefined file) is left out, because a missing library during a package upgrade has that code too.

**Test.** `TestCorruptPageCausesARestore` in `internal/store/postgres`.

**Cost.** None. A process that restarts between the error and the restore finds the damage again at the next access.
