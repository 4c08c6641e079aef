# K1650: a quick calibration measured the searches from before the change

**Found** by a developer (a model): `TestRecallHoldsAfterDriftAndRetraction` failed in 3 of 23 runs before the other fixes of search, and about as often after them.

**How it shows.** After new documents and new searches, the quick calibration reported 0.95 or more and kept the efforts. The recall was 0.91 to 0.93 until the next whole calibration.

**Cause.** It drew its 64 searches at random from all since the last calibration, and most of those were old.

**Fix.** The sample is ordered by generation, so it takes the newest. The test then failed in 1 of 27 runs, with 0.940 where 64 searches had given 0.962. No sample of that size can exclude this, and a whole calibration follows once 512 searches are sampled, or periodically. The test took the quick one for the end of the repair, and now waits for the whole one. Its limits are unchanged.

**Cost.** None.

**Test.** `TestSampleKeepsTheNewestQueriesWithinItsLimits`.
