# Limits of recovery that no protocol removes

A tester (a model) listed the limits that this journal had accepted. Those that could be fixed have entries of their own: K941, K1135, K1395, K1840, and K1870 to K1874. For each of the others, here are two runs that a node cannot tell apart, or what was tried.

## An old copy of the backup location

Run 1: a power loss. Node C's mount hangs or is gone for good, and A and B have the current location. Run 2: every disk of the cluster is rolled back, A and B mount a marked copy from that time, and C's mount, which has the later archive, hangs.
All nodes have the same inputs. Run 1 must continue, or one lost mount would stop the cluster, so run 2 continues too. Asking C again later changes nothing: the writes after the start are acknowledged by then.
A rollback is detected if any node can read anything newer, and the fault model says so.

## Entries above the stored commit point

A member learns that an entry is committed after its writer has been told. So there is a moment at which its disk is the same whether the entry was acknowledged or never reached a majority. Storing the commit point first would only make that write the one in question.
If the group has continued without that disk, an uncommitted entry must be overwritten, because every deposed leader has one. So the committed one is too. The group continues without such a disk only after a majority has lost its contents, which the fault model excludes.
The commit point adds detection beyond that model, and is no promise.

## Waits after a power loss

| Wait | The run that it cannot be told from |
|---|---|
| For every voter | One of the others has an old disk, and the silent one has the only copy ([K25](bugs/bug-K25-restart-while-a-member-is-lost.md)) |
| For `backup_url`, a coordinator and a replica, without a timeout | A majority has old disks, and the silent witness is the only one that has seen the later generations. With a timeout, acknowledged writes are overwritten |
| Default reads wait for the outbox | The coordinators have old disks, and would publish backwards (K74) |

Each ends by itself when the awaited node or location returns, and status names it. None outlasts its cause.

## Three members

K25's entry proves that a restart before the demotion must wait. It also covers the second of two voters failing before the demoted member is promoted: if A could go on with C alone, B could have done the same, and a restart of B from A alone would lose those entries.
A shorter demotion only moves the wait from the first case to the second.

Old disks on all voters of an old configuration no longer begin an epoch: they [confirm their views first](confirmed-views.md).
A leaving leader waits while all others are impaired, because a handover would stop the writes that it still serves. That ends with the impairment.

## Errors that name a healthy shard

A host that lacks a generation looks the same whether it is slow or its outbox set has just failed, until a timeout has passed: 0.4 s for a cut host, and 2 s for a lost set. The error is true meanwhile, since that shard cannot serve the generation. A shorter timeout would blame the outbox for slow shards instead.
At the deadline of a long read, a healthy store and one that is slower than it should be have given the gateway the same answers, so the error names the store and the round (K432).
The record with the 21 unexamined errors is not in the repository, so they were not examined now either.

## `OVERLOADED` after a failover

In one of three runs at 30,000 reads/s, 2,195 reads were refused after the coordinator leader was cut off. The overload schedule of that series measured a capacity of 31,390 reads/s, and the run had steal time, with a pause of 724 ms instead of 170.
Such a pause leaves 21,700 reads, and a gateway refuses new ones once a queue of 0.5 s has not shrunk for 0.3 s. With steal time the capacity can be below the load, and refusing is then right. That explains the run by reading; it was not reproduced, because that needs a quiet machine.
