# Moving shards

Shard counts are fixed, so growing meant a new cluster. With hosts, a cluster can start with many shards and grow by moving whole ones.

## Who knows where a shard belongs

| Option | Verdict |
|---|---|
| The cluster file, edited and read again | A move is then a change to files on several machines, with no order between them. It still works, under the same rule for deleting |
| A file on each host, with a command that drives the steps | The move stops when the command does, and a host with an empty disk forgets the shards that it was given, so the replica count drops silently |
| **The coordinators' Raft state (chosen)** | One commit records the goal. Hosts that it does not name keep following their cluster file, so an existing cluster has no placement, and its log and snapshots keep their old form |

The state holds only the goal, not the steps. A leader derives the rest from the reports: a host adds what it lacks, and a surplus replica loses its route once every host that is to hold
the shard is in sync, has the published generation and has a floor no higher than the coordinator's. One second later it is told to delete the shard. A crash of any node therefore needs no recovery
code. Reversing or extending a move is just another goal.

A restore from a peer or a backup carries the history, so the new host holds every leased generation at once. Copying only the newest versions would add a wait of 75 s to each move.

## Counterexamples that shaped the rule

- **Both replicas deleted.** A is told to delete a shard that moved to B. Before its next report the operator moves it back. A's last report shows it ready, so B is told to delete it too. Hosts now
  report the placement version that they have carried out, and only the current one counts.
- **A new leader has heard only from the source and a sibling.** Among connected hosts, all that are to hold the shard are ready. Hosts named in the placement are therefore awaited even if they have not reported.
  The cost is that a dead sibling blocks the release until it is started or drained; the status names it.
- **Deleting by absence.** A directive that lists the shards to keep would delete one that the coordinator has not heard of yet. Release is an explicit flag.
- **The successor trails for a moment,** which would bring the old route back and restart the delay for ever on a busy host. A retired replica returns only if a successor stops being readable.

## Planning

A shard's weight is its share of the store's bytes plus its share of the queries and mutations. A drain places the heaviest shard first on the lightest host. A rebalance repeats the move
that lowers the sum of squared host weights most, and stops below 5% of the mean weight, so that noise in the load moves nothing. Neither puts two replicas on one machine unless the operator
names the destination. Swaps are not tried, so two hosts that are each full of one kind of shard can stay uneven. Rebalancing is a command, not automatic: it splits a graph that one host held whole, and a walk then takes more rounds.

## Evidence

`test/growth` adds, rebalances and drains hosts of all three stores with a single replica of each shard, and kills the leader, the source and the destination both during the copy and during the release.
`test/upgrade` starts the previous release, upgrades it node by node and drains its processes into hosts, one of them still on the old binary. Both run under the checked load, in which a third of the reads use older leases, and allow no error.

Draining an idle host took 2.7 s for 412 MiB of features and 2.6 s for 264 MiB of graph, of which 1 s is the delay before the release. The source paces each of the four transfers to half
a core; the destination is not paced. The effect on read latency at the peak was not measured here, because the machine's noise was larger.
