# K1369: searches stayed approximate under a recall of 1

**Found** by a tester (a model) on real processes.

**How it shows.** After `ExtendSchema` had set the recall to 1, searches missed 12 to 19% of the exact hits, and under a lease for its whole life. Any raise had the same delay.

**Cause.** The ranking came from the index manifest alone, which follows the schema only at the controller's next step.

**Fix.** A search is exact if the schema of its generation asks for more than the calibration's target. This applies [from format version 5 on](../search-rules-by-generation.md).

**Cost.** After a raise, searches cost as much as exact ones until the next calibration ends. That begins at the controller's next step, so it waits for a training that is under way. A raise on busy hosts can therefore cause `OVERLOADED`; that was not measured. Each search also looks up its generation's recall.

**Test.** `TestSearchIsExactUnlessTheCalibrationCoversIt`.
