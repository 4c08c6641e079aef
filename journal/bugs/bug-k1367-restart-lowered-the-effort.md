# K1367: a restart lowered a calibrated effort

**Found** by a tester (a model) on real processes.

**How it shows.** After a clean restart of the host of document shard 0, the next calibration lowered the filtered effort from 39 to 16, and the recall from 0.97 to 0.47.

**Cause.** The sampled searches are only in the controller's memory. A class without a sample got a guess from stored vectors. A failover, and a new definition after either, did the same. A restart also reset the last write's generation to 0, which suppressed due measurements and trainings.

**Fix.** The manifest has the effort that each class has needed, with the size of its sample. Only a sample of that size, or of 256, lowers it. A new definition inherits it. If stored vectors later need more effort, an unmeasured class gets as much more. An import sets the last write from its versions and its floor.

**Options.** Storing the searches would replicate users' queries and filters, which erasure would have to follow. Exact search for a class without a sample would never end if that class does not return.

**Cost.** A hard class that never returns keeps its effort, as it did before until a restart. Setting the recall to 1 until the index is removed resets it. A restart can cause one more calibration and one more training of the keyword weights.

**Tests.** `TestEffortFallsOnlyOnAMeasurementOfItsClass`, `TestClassKeepsItsEffortUntilAComparableSampleReplacesIt`, `TestLastWriteGenerationSurvivesAnImport`.
