# K292: a replica serves the generations of old disks until it reaches the outbox

- **Found by** a developer (a model), while fixing [K276](bug-K276-replica-continues-old-disks.md).
- **How it shows.** After a rollback is undone on every node but one replica, that replica starts while the outbox is down. If it has the published generation, reads with `max_staleness` return the contents of the old disks.
- **Cause.** Only the subscription carries terms. A replica serves from its start, and coordinators and gateways compare only generations.
- **Attempt.** A shard refused reads until a subscription had answered. That removed the wrong answer, but the control, with the right disks on every node, then failed its reads too.
  Every replica that restarts during an outage of the outbox would be unavailable, so the change was dropped.
- **Fix** (`internal/termlist`, `internal/coordinator/terms.go`, `internal/store/shard/term_check.go`). A replica stores and reports the terms of its retained generations. The coordinators commit them with each publication, unless two readable replicas disagree.
  A replica whose terms conflict gets no route and does not count for publication. Directives and store requests carry the terms, so it also refuses reads itself.
  A lease token has the term of its generation, which a gateway that knows none sends to the stores. Data that no subscription, directive or request has confirmed answers no query.
- **Tests.** `TestReplicaWithAnOldDiskAnswersNoReadWithoutTheOutbox`, `TestReplicaThatConflictsWithCommittedTermsIsNoWitness`, `TestGenerationWithTwoTermsIsNotPublished`, `TestRecordsHaveTermsOnlyOnceAllMembersSupportThem`,
  `TestLeaseTermIsComparedByTheGatewayOrElseByTheStores`.
- **Cost in format.** A list normally has one range, and at most 16. A range takes 24 bytes in a coordinator's record, and about 20 in each commit, report and directive of a shard, confirmation and store request. Lease tokens have 11 more characters.
  Records have terms only once all coordinators can apply them. A coordinator's directory has format 3, because earlier releases would skip such records.
- **Cost in availability.** While the outbox and all coordinators are unreachable, a restarted replica refuses a restarted gateway's reads that have only a page token or a lease of an earlier release. It also refuses gateways of an earlier release.
  On such a gateway, a lease of a discarded history fails the other queries of its batch, which are retried.
  Coordinators on the disks of a discarded history no longer resume: they need their right disks or empty ones.
- **Not covered.** Replicas without terms: earlier releases, and adapters that do not store `last_cut`. Generations that precede the newest 16 terms. Page tokens have terms since [K353](bug-K353-page-token-has-no-term.md).
  `GetSchema` carries terms since [K338](bug-K338-schema-needs-coordinators.md), and needs the replica's newest term since [K352](bug-K352-replica-supplies-discarded-schema.md).
