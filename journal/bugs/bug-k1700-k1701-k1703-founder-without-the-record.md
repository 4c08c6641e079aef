# K1700, K1701, K1703: nodes that did not read the record

**Found by** a tester (a model) who attacked the fix of K1300, on real processes.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| K1700 | An empty founder whose backup location was mounted 4 s late began a second cluster, and 4 of 12 acknowledged writes were lost | An unmarked location confirmed set 0 | Without the record, set 0 needs a majority of the coordinators, and then asks every other node of its file once |
| K1701 | Old founders of both roles confirmed each other while the location failed, and had to be erased | Any coordinator confirmed set 0 | The same |
| K1703 | Empty hosts and a restarted gateway with their old file never found the replaced members | Only Raft members read the record | A host that misses a group reads it about every 4 s |

Only a node that has seen a running cluster since its start is believed, so the disks of a previous cluster do not disturb a new one.

**Cost.** A new cluster's outbox elects no leader before a majority of the coordinators listens, and waits up to 2 s more if some machine of the file is silent.
A process that still runs from a previous cluster with the same `cluster_id` and changed members now keeps the new one from starting.

**Limit.** If the location is not mounted and every node of the founder's file is empty or unreachable too, except coordinators that are also empty, nothing that it can ask tells it from a new cluster.
Waiting for calls of unknown members would be another timeout.

**Tests.** `TestFoundersWithoutTheRecordAskTheOtherNodes` and `TestEmptyHostsFindTheMembersThroughTheRecord`.

The first version also made the target of a restore wait for the coordinators, which `TestDamageGivesAnEarlierGenerationOrAnError` found. A location with an unused restore is mounted, and confirms by itself.

A second test reproduced the limit above: see [K1742](bug-k1742-silence-counts-as-a-new-cluster.md).
