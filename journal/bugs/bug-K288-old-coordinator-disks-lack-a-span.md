# K288: coordinators on old disks publish part of a staged transaction

- **Found by** an independent tester (a model), as a lead from the code.
- **How it showed.** On real processes: pause the graph host, copy the coordinator's disk, commit 150 MB in parts, kill the coordinator, resume the host, and kill the outbox while the host applies. On the copy, the coordinator published a generation that had the first part and not the last. On its own disk it did not.
- **Cause.** The copy had the latest publication but not the later record of the held span. The replicas remember only publications, so they confirmed it, and a group that holds no span publishes the watermark without reading the head. Unlike in K74, every replica was running.
- **Fix.** A group that resumes without a checked head keeps its published generation and commits `unknownSpan` as held, which also binds later leaders. Only a leader that has read the head itself releases a hold.
- **Test.** `TestOldGroupPublishesNoPartOfASpan`.
- **Cost.** If a majority of the coordinators restarts while the outbox is down, publication waits for the outbox. So do reads, in the case of [K296](bug-K296-old-disks-resume-below-the-watermark.md). The format is unchanged.
