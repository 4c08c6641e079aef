# K1830 and K1831: what proves a marker for independent records

A tester (a model) found both with Apache Kafka.

## K1830: a truncated partition counted as caught up

After an unclean election, the new leader's end offset was below capture's. That proved each marker, so reads without the new records were fresh until the client noticed the truncation.

**Fix.** Before a marker is reported, each leader that is newer than its partition's last applied record is asked where that record's epoch ends. An earlier end stops capture. Comparing end offsets was not enough, because new
records can cover the loss. It remains for a position after a gap, which has no epoch.

**Cost.** One request for each idle partition after an election. **Test:** `TestRecords/new_leader`.

## K1831: aborted transactions kept a compacted topic from ever being fresh

An aborted record leaves the same gap as compaction. Each gap discarded the pending markers, because the record that replaced the missing one may lie beyond them. With overlapping transactions, no marker lasted until it was proven.

**Fix.** The log cleaner reads only below the last stable offset. So markers stay, and wait until the partition is consumed up to the last stable offset of the fetch that had the gap.

**Cost.** None. **Test:** `TestGapDelaysMarkersOnlyUntilTheStableOffsetOfItsFetch`.
