# K1742: an empty founder took silence for a new cluster

**Found by** a tester (a model), on real processes, after the fix of K1700.

**How it showed.** Both groups had grown from one member to three. The first machine returned with empty disks, its backup location was not mounted for 4 s, and the hosts and the gateway were paused meanwhile.
It began a second history, kept serving it after everything was back, and 4 of 12 acknowledged writes were lost.

**Cause.** One unanswered call counted as "no cluster", and nothing ended the second history.

**Fix** (`internal/node/member_founding.go`).

1. A node of set 0 that has observed no history since its directory was created, and finds no record, waits for every other node of its file that has a disk. Each must have no newer view, or have seen the running cluster, whose views are then adopted.
   A host that has restarted and has only stored views is not believed, but keeps the node waiting. A file in the directory remembers the state across restarts.
2. An outbox node or coordinator whose history has no changed view leaves it when it sees a changed view of its group from another history. The source is a serving outbox node, or a location that refuses the node's own record.
   It stores that view, under which its logs are foreign, so a restart does not resume the second history.

| Option | Result |
|---|---|
| Only rule 2 | The writes before the first call are lost |
| Rule 1 for every cold start without the record | A cluster that has lost its location and a host could not start, and so not be marked again |
| Gateways must answer too | They forget the views at a restart, so their answer proves nothing. They are still asked once |
| Believe any caller in rule 2 | One forgotten process of a previous cluster would stop a new one. A serving outbox node has a majority behind it |
| Exit in rule 2 | A supervisor restarts the node, which serves until the next call |
| Wait some seconds for calls before founding | Not built then. It delays every new cluster, and a longer partition defeats it. A wait of 0.4 s [was added later](bug-k1840-second-cluster-remainders.md) |

**What no system can know.** Let every node of the founder's file be empty, the location an empty directory, and the later members cut off. Each node then has exactly the inputs that it has at the first start of that file, where it must found a cluster.
Only a step that the operator takes once would differ, and [that was rejected](../lost-cluster.md). The fault model now has this condition. A location below the mount point avoids it, because a missing directory is an error.

In that case without a partition, rule 2 limits the loss. Three runs on real processes, with an append every 50 ms: the second cluster acknowledged 10, 0 and 4 appends, the last 0.9 s after its start.

**Cost.** A new cluster starts only once all its outbox nodes, coordinators and hosts have answered. A host's directory from a previous cluster with the same id and changed members must be emptied first. Nothing is added to a read or an append.

**Tests.** `TestEmptyFounderWaitsForEveryDiskOfItsFile` and `TestSecondClusterEndsWhenItLearnsOfTheFirst`. All five cases fail without the fix.
