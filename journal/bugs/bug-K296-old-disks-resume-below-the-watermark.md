# K296: coordinators on old disks resume below a publication that no replica has observed

- **Found by** an independent tester (a model). The fix of K288 caused it.
- **How it showed.** Copy the coordinators' disks, append and read a node, and at once kill the coordinators, the outbox and the gateway. On the copies, default reads lacked the node, although every replica was running.
- **Cause.** Replicas learn of a publication only from a later directive, so they confirm disks that lack the last one. The resuming record used to publish the watermark, which covered that. K288 held it at the disks' generation and still resumed. Old disks that held a span had the same gap before K288.
- **Fix.** A leader that has not read the head resumes only if no readable replica has reported a generation above the committed one. A higher generation may have been published, or may be part of a span, and only the outbox knows which. The hold of K288 stays, for shards that advance after the resumption.
- **First attempt.** It compared the watermark, in which a shard without a report counts as 0. Another tester paused one shard for the coordinators' first 4 s: the group resumed, and the hold kept the old generation until the outbox returned. Ignoring only such shards would not suffice, because a shard's first report may come from a lagging replica.
- **Tests.** `TestGroupBelowTheWatermarkWaitsForTheHead`, `TestGroupWithALateShardWaitsForTheHead`; `TestOldGroupPublishesNoPartOfASpan` for the hold.
- **Cost.** Availability, also on the right disks. If a majority of the coordinators restarts while outbox set 0 is down, and any replica has an unpublished generation, reads other than leased ones wait for the outbox's checked head. That is likely if both fail under write load, or while a shard is down. The format is unchanged.
- **Limit.** From the code, not reproduced: in two cases the replicas' memory remains the only evidence, as in K74. If no replica that has the lost generation reports in time, old disks resume and keep their generation until the outbox returns. If the leader has read the head while a shard is down, they resume and keep it until that shard reports.
  Both remain in the code, but only if the sequencer's leader does not remember the publication either (`isContradicted`). They break P3, and are the open case of [K74](bug-K74-coordinators-publish-backwards.md),
  which shows that no rule closes them and keeps reads in a shard's outage. K74's row in the README names both. Its expected failure shows the first; the second has no test of its own.
