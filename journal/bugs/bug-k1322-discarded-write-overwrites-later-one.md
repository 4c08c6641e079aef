# K1322: after a rollback, a discarded write overwrote a later one

**Found by** a test that failed once in CI. That was answered with a sentence in the fault model. A tester (a model) then showed it on real processes.

**How it showed.** Everything but outbox set 1 was rolled back, with the backup location. Set 0 acknowledged a write of an item, and a new cut then covered set 1's older write of the same item again.

**Cause.** A partition cannot tell an entry whose cut was discarded from one that awaits its first cut. Appends resumed as soon as a node of every set served, which is some round trips before the partitions report.

| Option | Verdict |
|---|---|
| A set drops what the head does not cover | The entries are committed, and their streams have advanced. It would need an undo in every partition |
| The sequencer holds new entries back | It cannot tell them from old ones either, and a cut orders its partitions by index |
| A node serves only once its logs are covered | It does not order a write to one partition after the entries of another in the same set, and a span would make nodes unhealthy |
| **No write is saved in an epoch until the cuts cover what every partition had** | Chosen. It needs no new state and no format version |

**Fix.** `epochBarrier`. Each node asks the leader of every live partition once in each epoch, and appends, stream calls and `BeginBackfill` wait for that. A leader of `d64f3d93` counts as covered.

**Cost.** An append loads two more atomic values. After a cold start of set 0, the first append waits for the first cut of every partition: 0.37 s more in the test, whose sets are 100 ms apart.
A node that restarts later repeats the calls in the background. If a partition has no leader then, that node takes no append until it has one.

**Limits.** The discarded writes that return have no order among partitions, because only the discarded cuts recorded it.
By reading, a leader that keeps running through the rollback, and has been cut off since before the discarded write, can save a write before it learns of the epoch. That was not tried.

**Test.** `TestDiscardedWriteDoesNotOverwriteALaterOne`. Without the barrier, its later write in set 0 is overwritten with 4 of 4 seeds.
