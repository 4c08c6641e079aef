# K1800 and K1801: what the fix of K1742 had left

**Found by** a tester (a model), on real processes.

## K1800: a used disk let an empty founder begin

**How it showed.** Both groups grew while the hosts were down. The first machine returned with empty outbox and coordinator directories, intact hosts, and no mount. It founded a second history, and lost 57 of 57 acknowledged writes.

**Cause.** The founder asked only whether a node had a newer view. A disk from before the growth has none, but proves that the cluster is not new.

**Fix.** Every data directory now has the file `empty` until its node has seen a history, and `ExchangeViews` reports its absence. A founder that hears of a used disk goes on only if it cannot found: a peer of its set has a used disk too,
or it knows that its set has changed. Otherwise it waits for the mount. A host takes the history from its shards, because the exchange of views can be 2 s later; a first version missed that, and its test passed by luck. The founder removes its own file before it founds, so that after a crash it does not take its own cluster for an earlier one.

**Cost.** A cluster that has lost its whole outbox and its backup location no longer begins a history beside its old hosts, which would have refused it.

**Test.** `TestEmptyFounderWaitsForEveryDiskOfItsFile/absent_during_the_growth`. The tester's script now has no write acknowledged.

## K1801: a second cluster went on answering reads

**How it showed.** It needs the case of K1742 that no system can know, and coordinators that have never changed. The second cluster's outbox stops. Its coordinator, hosts and gateway pass `/healthz`, and a default read
succeeds without the first cluster's data, with a growing staleness and a blocker.

**Cause.** A node leaves its history only for a changed view of its own group, under which its logs are foreign. These coordinators have none.

**Fix.** A gateway compares the history that it serves with the one that a node of its file's set 0 has last reported in `ExchangeViews`. While they differ, and a group has changed in the outbox's history,
every read gets `HISTORY_MISMATCH` and `/healthz` fails. The second cluster has no changed group, so it cannot stop a gateway of the first. The coordinator and the hosts stay up.

| Option | Result |
|---|---|
| A coordinator stores the other history, and refuses to confirm | Not built. It needs new stored state, and a gateway answers bounded reads without a coordinator |
| A gateway notes the moment at which its observed history is replaced | Failed after a restart of the gateway. Its observed history alternates between the coordinator's and the outbox's, and other nodes than the file's replace it too |
| Believe stored views, or any node | Not built. One disk or process of a previous cluster would stop a new one |

**Limit, by reading.** The gateway stores nothing, and a restarted outbox node reports no history until it has read a head. A gateway that restarts while no outbox node of its file reports the first history can answer stale reads again. [The coordinators now refuse too](bug-k1840-second-cluster-remainders.md).

**Cost.** Two atomic loads for each execution of a read, which were not timed.

**Test.** `TestGatewaysOfASecondClusterRefuseReadsOnceItsOutboxHasEnded`, which also restarts the gateway, and then the whole second cluster.
