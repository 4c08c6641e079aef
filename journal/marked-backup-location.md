# The marked backup location

## Problem

A directory without its mount, a wrong bucket and a lost location all list as empty. Release `1f8b8a7` took "empty" at face value and refilled
it. So old disks could pass the comparison with the archive, a host could report backups that only it had, and stray segments in a mount point
could halt a node. K231, K258, K278, K280, K344, K346, K371, K372, K380 and K388 were all this, and each fix added a heuristic: pinning a
directory's inode, merging the members' listings with two timeouts, and an outbox call before every backup.

## Decision

A location counts only if it has the history's marker. Without it, every listing, every write and every read of a missing object fails with
`ErrUnmarked`. The check is in `internal/backup`, below all callers, so none can forget it.

| Question | Options | Choice |
|---|---|---|
| Which object | A new one, which a serving cluster adds beside the history record; or that record itself | The record. Every location that `1f8b8a7` created is marked already, and the upgrade needs no code. One that it refilled needs the command. The first release wrote no record, and I first left that to the command too; but then an erased host could not reach its backups after the upgrade. So a serving cluster of that release's history marks a location that has the backups which its hosts have reported |
| When creation writes it | Before the genesis cut; after it; in two steps | Two steps. Before: a crash in between looks like a lost cluster forever. After: a cluster at its genesis cut that restarts without its mount marks the mount point. So `creating` precedes the cut, and the marker is written only beside it |
| Who writes it for an operator | The command itself; an outbox node | An outbox node. The operator's machine may have another mount, and only a node knows the history id. The command first asks all outbox nodes, and refuses if one finds the marker or cannot read its location: the likeliest misuse is to "repair" one machine's missing mount |
| A mount that changes during a call | Pin the inode; check before and after | Before and after a listing. A write checks again once its temporary file exists, and the rename by path fails after any later change |

On S3 a write follows its check, so an upload that is in flight when a bucket is emptied still lands. It creates no marker, so that is harmless.

Cost: two small GETs for each listing, and one for each write. The check is a GET because the refusal of a HEAD has no error code, which the SDK
needs to correct a skewed clock (K476). A wrong guess: the SDK logs a line for each GET whose response has no checksum, so that log is off.

## Claiming an epoch

`gocloud.dev` v0.49 implements `IfNotExist` for files as a `stat` and a `rename` under a mutex of the process, so two processes can both succeed.
A directory therefore uses `O_EXCL`. A crash can leave that file empty, which is fine: only its name counts, and the claim did not return.
For S3 the library sends `If-None-Match: *`. A retried PUT can get 412 for its own object, so a caller takes the next number after any error.

## Objects of discarded generations

An upload of the old disks can land after a cold start has accepted a rollback, and hosts back up generations that the archive does not have yet.
Such an object has a number that the lineage has skipped, but overlaps the right segments: `(100, 120]` beside `(110, 2^40+5]` looks like a chain.

| Option | Verdict |
|---|---|
| Derive ancestry from the keys, with a segment boundary at each parent | A lost boundary segment hides the fork, and a writer must know its lineage before the first segment of its epoch |
| Follow the parents in `epochs/N` | Needs reads, and a location that was rolled back or marked anew has other records than the disks |
| Filter with the reader's own lineage, and store that in each segment for `genpin restore` | **Chosen.** It is a pure function of a listing |

A segment whose last generation is skipped is dropped whole, and the writer archives its common part again. A node also ignores segments above its own
head, and writes nothing while it lists one. The discarded objects are numerically old, so ordinary trimming removes them.

## What stayed

- Each outbox node still lists the backups before it trims. That began as a defence against hosts without their mount, but it also covers deleted
  backups and a new location. It now repeats once a minute, so that `genpin_outbox_archived_generation` notices lost backups (K461). Every 10 s would
  be 11 listings a second for 36 shards.
- Another node still writes in place of a writer that archives nothing, because a writer without its mount now fails instead of writing elsewhere.
