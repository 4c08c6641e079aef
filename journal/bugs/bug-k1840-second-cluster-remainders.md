# K1840, and what K1742 and K1801 had left

**Found by** testers (models), on real processes. All cases begin with the loss of every disk of an outdated cluster file, while `backup_url` is not mounted.

## The founder did not wait for its peers' calls (K1742)

Without a partition, the second cluster acknowledged appends for up to 0.9 s, until the first one's views arrived. If the later members were not serving, they sent none.
But Raft members redial a missing peer every 0.3 s, serving or not. A founder now listens for 0.4 s first, and founds nothing while a member that its views lack opens replication streams to it.

Any unknown caller would be the wrong evidence, because joining nodes and unlisted gateways call a new cluster too.

**Cost.** A new cluster starts up to 0.4 s later, and not at all while an outbox node of a previous cluster with its id calls it as a peer. The log names that node.

## The second cluster went on answering (K1840, K1801)

Its gateways asked the outbox nodes of their file. A founder that the first cluster has removed does not listen, and a restarted one knows no history.

Such a founder now sends its views to the coordinators of its file. A coordinator stops confirming while all of these hold: it cannot read a head of its own history, no group has changed in that history, and a serving outbox node or one of its file reports a changed set 0 in another.
One head of its own history ends that, so a leftover process cannot stop a working cluster. It needs no stored state, because coordinators that restart together confirm nothing before they have read a head.

| Option | Verdict |
|---|---|
| The removed node listens, and answers only `ExchangeViews` | Not built. Clients with its address would get `UNIMPLEMENTED` instead of a refused connection, and not fail over |
| Gateways store the other history | They have no disk |

The second cluster's gateways still serve leases, and bounded reads for their grant.

## What no system can know

If no later member reaches the founder, because of a partition or because they have removed it, every node has the inputs of a first start. [The proof](bug-k1742-silence-counts-as-a-new-cluster.md) stands, and the fault model has that condition.

**Tests.** `TestEmptyMachineFoundsNoClusterWhileLaterMembersCallIt` and `TestSecondClusterOfARemovedFounderRefusesReads`. `TestSecondClusterEndsWhenItLearnsOfTheFirst` shows the case with a partition.
