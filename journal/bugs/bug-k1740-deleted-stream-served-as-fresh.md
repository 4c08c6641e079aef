# K1740: a deleted stream's outdated items were served as fresh

- **Found by** a tester (a model) of the fix of [K1680](bug-k1326-marker-vouches-for-more-than-its-source-read.md), on real processes.
- **Symptom.** A stream lagged, a store was behind, and the stream and its items were deleted. After a coordinator's restart, or once a stream of that name was opened,
  the generations from before the deletion gave a contract that was 26 s old beside fresh usage.
- **Cause.** Only the memory of a coordinator or gateway kept a deleted stream, and under its name.

| Option | Verdict |
|---|---|
| `DeleteStream` waits until the head is published | It would fail while any shard is down, and a write can be cut between the wait and the deletion. |
| One union of all deleted write sets in the cut | Its lag is unknown, so the deletion of a healthy stream would fail reads. |
| The cut keeps the stream until it is trimmed | A wrong guess: the trim generation follows the replicas and backups, and nothing keeps it below the published one. |
| **The cut keeps the stream, with its end generation, until that is published** | Chosen. |

- **Fix.** A coordinator that has followed the stream keeps its verdicts. One that has not takes its lag for unknown. A new stream of that name gets the data as its former write set, and another `marker_epoch`.
  A gateway keeps the ended stream beside the new one, for leases and fallbacks. Above 8 KiB, the oldest deleted streams are merged into one with an unknown lag.
- **The same mistake elsewhere.** By reading, a gateway that saw no table between the two streams gave the new one the freshness of the old one. The `marker_epoch` ends that too.
- **K1815.** A tester (a model) reopened the name with the highest `max_source_lag`, which never fails a read and so ended the old stream's verdicts. The former write set now records that the deleted stream had a bound, and its generations lag while their lag is unknown. `TestSuccessorWithTheHighestBoundLeavesADeletedStreamLagging` shows it.
- **Cost.** The cuts between a deletion and its publication keep the stream's entry. The path of a read or an append has no new work. It needs format version 5.
- **Tests:** `TestNewestCutCoversTheStreamsOfEveryGenerationFromThePublishedOne`, `TestDeletedStreamCountsForEarlierGenerationsAlsoAfterARestart`,
  `TestEarlierGenerationKeepsADeletedStreamWhoseNameIsOpenedAgain` and `TestStreamThatReplacesADeletedOneHasAnotherMarkerEpoch`.
