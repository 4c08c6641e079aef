# K74, K95: coordinators with empty or old disks

**Ended by [numbered epochs](../numbered-epochs.md).** The coordinators now record each publication in the sequencer first. The rest describes the mechanism that they replaced.

Found by an independent tester (a model).

**How it showed.** K74: default reads went back in time after the coordinators had lost their disks. K95: empty coordinators and a restoring shard waited for each other at `history_budget`.

**Cause.** Only an empty group compared itself with earlier publications, and only with what the replicas remembered since their own start. Until then it held the floor at 0.

**Fix** (`internal/coordinator/resumption.go`). The state names the Raft epoch in which it was last known to be the newest. In any other epoch the leader reads the outbox's head, which bounds every
generation that was ever published, and confirms nothing until every shard has it. Meanwhile it commits provisional records that gateways do not see, so the floor rises as usual.

With that rule alone, a restart of the coordinators during a shard's outage stopped all reads until the shard returned. So a group that has kept a majority of its disks also resumes
after 500 ms if running replicas remember a publication, none remembers a later one, and no restarted replica holds more. That is evidence, not proof: it fails if a majority has old disks and
every replica that saw a later publication is down or has lost it. A group that resumed from a minority skips 1,000 epochs, which every later leader sees, and always needs the head.

A head counts only once the outbox's [head check](bug-K35-appends-on-shortened-history.md) has passed, for staleness too. Before that rule, coordinators and an outbox with old disks of the same age
confirmed each other before a replica had reported, and with one shard down reads stayed at the old generation.

**Tests.** `TestUncheckedHeadNeitherResumesTheGroupNorBoundsStaleness`, `TestGroupResumesBelowTheHeadOnlyIfReplicasRememberItsState`, the scenario `coordinators-restart-in-shard-outage`, `TestEmptyAndOldGroupsConfirmNothingBelowTheHead`, `TestFloorRisesWhileTheGroupResumes`, `TestGroupAtTheHeadResumesWithoutAnyReplica`.

**Not chosen.** Waiting only on evidence of an old state is simpler, but no evidence survives a restart of all nodes. Announcing generation 0 in confirmations
would make a running gateway answer from the newest generation that it happens to know.

**Cost.** After a restart of the coordinators together with replicas, or the loss of most of their disks, reads other than leased ones need the outbox, and every shard at its head. So they fail with
`COORDINATOR_UNAVAILABLE`, which names the shard, while one shard is down and behind, even if they do not need it. A restored shard passes one history budget in each retention window. The record has 40 bytes.
After a restart of the coordinators together with outbox set 0, reads also wait for the head check: 500 ms if a shard is down, and 10 s if the backup location does not answer.

**The outbox as a witness.** The coordinators' leader sends its published generation in every `SyncHead`, but nothing read it back. So old disks published backwards beside a running outbox
that knew better. The response now has the highest one, and a group that is below it needs the head. Right disks are never below it, so the only cost is one optional field, which older binaries ignore or leave at 0.
Tests: `TestGroupBelowAPublicationThatTheOutboxRemembersWaitsForTheHead`, `TestSyncHeadReturnsTheHighestReportedPublication`. With 200 ms between the last publication and the kill,
the script below read backwards in 3 of 3 runs before, and in 0 of 3 after.

**Still open: old disks on a majority, without a witness.** `test/knownissues/K74_old_disks_without_a_witness.py` restarts the outbox too, and still reads backwards.
A sequencer's leader that is new or unreachable is no witness either.

No rule closes this and keeps reads in a shard's outage. Take two runs, in both of which g + 1 is acknowledged:
1. The group stops at g, some replicas fail, and the group restarts with its own disks. P10 requires the other shards to serve g.
2. The disks are copied at g. The group publishes g + 1, which only a gateway and those replicas see. They fail, and the group starts from the copies. P3 forbids serving g.

Every running node has the same state and gets the same messages in both, so one of the promises breaks. Run 1 is inside the fault model and run 2 is not. Waiting in both was the first rule above, and was withdrawn.
Committing each publication in the sequencer first would separate these two runs, at a second Raft commit for each publication. The same pair exists again once the outbox's disks are copied too:
if every disk is old, the cluster is exactly one that stopped at that time.

**Unused epochs.** The outbox's witnesses know only generations, so old disks that lacked only a stream's epoch passed, and assigned it again. `OpenStream` now commits a data entry and waits for its cut,
like an append (`TestOldDisksThatLackOnlyAnEpochAreRefused`). The format is that of an opening with `follows_source`, which every release reads. The cost is a generation and one cut's latency for each call,
which also waits for the end of a span. During a shard's outage, an opening raises the staleness as an append does.
