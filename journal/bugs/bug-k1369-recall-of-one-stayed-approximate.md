# K1369: searches stayed approximate under a recall of 1

**Found** by a tester (a model) on real processes.

**How it shows.** After `ExtendSchema` had set the recall to 1, searches missed 12 to 19% of the exact hits, and under a lease for its whole life. Any raise had the same delay.

**Cause.** The ranking came from the index manifest alone, which follows the schema only at the controller's next step.

**Fix.** [From format version 5 on](../search-rules-by-generation.md), a search looks up the recall of its generation's schema. Each calibration also has the efforts for three higher targets, which miss a half, a fifth and a tenth as much. The search takes the first that suffices, and is exact if none does.

The first attempt made every search exact after any raise. By reading, busy hosts would then be overloaded, and refuse the calibration that ends this. Hence the higher targets, which need no further searches. A host also no longer refuses the controller's searches for overload; no test covers that.

**Cost.** After a raise beyond those targets, such as from 0.5 to 0.99, searches cost as much as exact ones until the next calibration ends. So do those of a class with too small a sample for the higher target. Choosing the ranking takes 35 to 41 ns instead of 16 to 21 ns, for each search and host.

**Tests.** `TestSearchIsExactUnlessTheCalibrationCoversIt`, `TestRaisedRecallGetsAMeasuredEffortOrNone`.
