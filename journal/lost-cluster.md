# A cluster that has lost its disks

## Problem

With every data directory gone (or not mounted) and the backups intact, the sequencer found an empty log and began a new history.
Backups are filed by history, so no store found any, and reads answered that customers do not exist. With only the outbox and the
coordinators lost, reads failed, but the new history acknowledged appends, which were lost when the old disks came back.

## Options

| Option | Verdict |
|---|---|
| An explicit `genpin init`, as etcd's `--initial-cluster-state` | Breaks every existing procedure, and scripts that always run it defeat it |
| Stores refuse to serve if the backup location has another history | The outbox still acknowledges appends, and store adapters would each need the rule |
| The coordinator refuses the first publication | The outbox still acknowledges appends |
| The sequencer checks the backup location before its genesis record | **Chosen.** It is the only place where a history begins |

A cluster has no backup in its first minutes, so the sequencer also writes an empty object. Writing it *before* the genesis record would make a
leader change during the first start look like a lost cluster. It is written between generation 1, the genesis record, and generation 2. An append
is acknowledged only after its cut, so no acknowledged event precedes the object, and any later leader can repeat the write.

## Cases

| Case | Result |
|---|---|
| Every data directory is gone; or the outbox's, with or without the coordinators' | The sequencer's leader exits with the instructions. `genpin up` prints them |
| The same before the first backup | The same |
| The backup location is unreachable | No history begins; the leader logs the error and retries |
| The default location, `<data_directory>/_backups`, survives | Refused |
| The whole `data_directory` with the default location is deleted | A new cluster: nothing is left that says otherwise, and it is the documented way to start again |
| The outbox and the backup location are lost, but not the coordinators | They halt the outbox with `HISTORY_MISMATCH`, as before |

The instructions are to [restore the cluster](archive-and-restore.md) under a new `cluster_id`.

The leader exits, instead of staying up and refusing, because a wrong data directory is already reported that way.
