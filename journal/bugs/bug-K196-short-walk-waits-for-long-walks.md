# K196: a short filter walk waited for all older long walks

**Found by** an independent tester (a model). A regression from the fix of K183. Beside 16 or 32 clients that repeat a walk of 360,000 steps, one of 29,000 steps (60 ms alone) got `OVERLOADED` after 3.5 to 4 s.

**Cause.** A suspended walk resumed only when it was the oldest.

**Fix.** A walk yields to any queued read. The turns of suspended walks go alternately to the oldest, so that long walks still end one after another, and to the one with the fewest rounds. Preferring the most rounds to the oldest answered no more long walks.

**Test.** `TestShortWalkPassesOlderLongWalks`.

**Cost.** Above capacity, fewer long walks are answered. One run of 15 s each with the prototype of this fix, on a busy machine:

| Clients with long walks | Short walks refused, before and after | Long walks answered, before and after |
|---|---|---|
| 16 | 2 of 30, 0 of 40 | 27, 20 |
| 32 | 3 of 19, 0 of 27 | 15, 10 |
| 64 | 4 of 4, 4 of 5 | 9, 25 |

**Limit.** At most 32 walks are suspended. Above about 40 long walks, any further large read waits for one to end, and can get `OVERLOADED`, as before the fix of K183.
