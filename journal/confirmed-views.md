# A cold start needs a confirmed view

## Problem

A member whose disk and cluster file are from before its group grew cannot tell that it is a minority. It asked the other role for the views for 500 ms, and then went by its own.
[The design](raft-membership.md#limits) claimed that such a member exposes nothing. A tester showed four cases in which it does (K1300, K1301): after the view arrived, its second recovery called the right majority foreign, by a quorum of its own voters.

## Options

| Option | Result |
|---|---|
| Correct only the verdict | The member stops once it has the view. But it has committed entries of its own by then, so one old disk needs an operator, and whatever it serves before the view arrives is a race. Kept as the second line |
| Discard such a log by itself | Not built. Every other conflict keeps both logs, because either may be the only copy, and the process has applied the entries |
| Wait for the other role without a timeout | Not built alone. The first outbox node and the first coordinator usually share a machine, lose their disks together, and then confirm each other |
| Set 0 reads a record in the backup location, and the others wait for set 0 | Built first. Three scenarios failed: no group could demote a member, and the coordinators could not name the history to restoring replicas, while set 0 was down |
| Every member may read the record, or ask a confirmed node of set 0 | Chosen |

The backup location is the one place that set 0 needs after every cold start anyway, and that no node's disk can roll back.

## Design

- Each node of set 0 writes every view, also the first, to `CLUSTER/outbox/HISTORY/members/INDEX-VERSION`. Older releases ignore those objects, so no format version is needed.
- A recovery that is a cold start writes nothing until its process has confirmed its views. A restart beside a serving majority does not wait.
- Set 0 confirms by the record. If the location fails or lacks the view, as that of a new cluster does, it needs a majority of the coordinators and asks every node of its file. An empty node waits for the answer of each that has a disk ([K1742](bugs/bug-k1742-silence-counts-as-a-new-cluster.md)). The first version took an unmarked location, or any one coordinator, for enough (K1700, K1701).
- The other groups confirm by a confirmed node of set 0, or by the record, if that has their view. A node of an older release counts as confirmed.

The record is written after the commit, so a witness can be outdated. Two more checks then keep the member from exposing anything:

1. The claim of an epoch reads the record, the check of another set exchanges views with the sequencer's leader, and so do the coordinators before they read the head.
2. A log is foreign only if a majority of all members that have reported conflicts with it.

Such a member waits for an operator to erase it, as any disk with conflicting entries does.

A third check was built and removed: a gateway confirmed no leader whose quorum was smaller than a majority of the active members. A legal group has such a quorum after a removal while another member is demoted, and its reads then failed.

## Removed members

A member leaves the view only after every group has settled a configuration without it. So the view itself proves that commit, and no commit point has to reach a disk first. Waiting for that was the other option; it would not have helped an old disk.

If the most complete log still has a removed voter, it is older than the view, and a majority has lost its disks. Recovery then asks every member of the view, judges the losses by those, and lets them vote until a leader has recorded them.
Asking the removed member instead would fail as soon as its machine is gone, which is the reason for most removals.

A directed scenario then found a group that had begun anew with the view before the last, and whose only voter then learned of its removal. A member whose voters have no quorum in the view, and that hears no leader for 5 s, now recovers again.

## Cost

Each start of a node of set 0 lists `CLUSTER/outbox/` once, and each claim of an epoch once more. Nothing is added to a read or an append.
A group that restarts as a whole now elects no leader while both set 0 and the backup location are unreachable. It could serve nothing then before either.

## Limits

- A change does not wait for the record, because it must complete while the backup location is down. A fork needs the record and every node of the other role to have missed the growth.
- A cluster that has grown under `d64f3d93` has the record once a node of set 0 is upgraded.
- A node with no committed view adopts those of any marked history with its `cluster_id`. A wrong `backup_url` of that kind has not been tried.
- Recovery does not ask a member that was demoted in the most complete log. That is safe because [at most one is demoted](bugs/bug-k1871-several-demoted-members.md).
