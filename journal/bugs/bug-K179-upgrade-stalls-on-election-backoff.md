# K179: the upgrade of a group's last member stops it for seconds

**Found by** an independent tester (a model): in a rolling upgrade, appends stopped for 5 s and default reads for 3 s.

**Cause.** The last member [begins an epoch](bug-K72-recovery-overwrites-good-logs.md). The others took the term increase for failed elections, and waited 16 election timeouts.

**Fix.** An increase of more than 100 terms since the last leader restarts the backoff. Comparing epochs would miss two members that begin one epoch at different terms.

**Test.** `TestNewEpochCausesNoElectionBackoff`. The tester's script now measures gaps of 0.4 s and 0.2 s.

**Cost.** After 100 failed elections in a row, the backoff starts again from one timeout.
