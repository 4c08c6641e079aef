# K296: coordinators on old disks resume below a publication that no replica has observed

- **Found by** an independent tester (a model). The fix of K288 caused it.
- **How it showed.** Copy the coordinators' disks, append and read a node, and at once kill the coordinators, the outbox and the gateway. On the copies, default reads lacked the node, although every replica was running.
- **Cause.** Replicas learn of a publication only from a later directive, so they confirm disks that lack the last one. The resuming record used to publish the watermark, which covered that. K288 held it at the disks' generation and still resumed. Old disks that held a span had the same gap before K288.
- **Fix.** A leader that has not read the head resumes only if the watermark equals the committed generation. A higher watermark may have been published, or may be part of a span, and only the outbox knows which. The hold of K288 stays, for shards that advance after the resumption.
- **Tests.** `TestGroupBelowTheWatermarkWaitsForTheHead`; `TestOldGroupPublishesNoPartOfASpan` for the hold.
- **Cost.** Availability, also on the right disks. If a majority of the coordinators restarts while outbox set 0 is down, and every shard has an unpublished generation, reads other than leased ones wait for the outbox's checked head. That is likely if both fail under write load. The format is unchanged.
- **Limit.** A shard that is down keeps the watermark at the committed generation, so the replicas' memory is then the only evidence, as in K74.
