# The archive, and restoring a lost cluster

## Problem

The outbox kept its log back to every shard's second-newest backup. To bound its disks, hosts wrote backups at 16 MiB/s each: 340 MB/s for the `full` profile.
Those backups still could not restore a cluster: each shard's has another generation, some end inside a transaction, and none has the streams.

## What is archived

| Option | Verdict |
|---|---|
| The Raft log's segment files | They have uncommitted entries, differ between members, and need the cuts of set 0 and a second reader of staged parts |
| Each shard's slices in objects of its own, written by the stores | A restore reads less, but 36 objects an interval instead of one, every adapter must do it, and the streams are missing |
| Generations as the feed delivers them, one archive for each set | **Chosen.** The generation reader has already counted the bytes and resolved staged parts. Any member produces the same content |

A segment has, for each generation, the cut, the mutations by shard and the last change of each stream, and before them the set's streams. So the streams are known at
every generation, which matters with several sets: their segments end at different generations. The price is the stream table in every segment, normally a few hundred bytes. Since K330, a table above 64 KiB is only in some.

The leader of a set's first partition writes. It needs no fencing and no replicated position: it reads only committed generations, a key names its range, and overlapping segments agree.
The listing is the state. Every member lists the archive every 10 s and trims its own log below it, without the newest segment, whose directory may not be synced yet.
Segments are not read back: S3 checks an upload's checksum, and a file would come from the page cache.

**Two bounds.** `trim_generation` keeps its meaning: below every retained backup, and not delivered. It now deletes segments. The logs are trimmed below the archive and below the new
`delivered_generation`, which every shard and connected replica has, so a serving replica never depends on the backup location. An old coordinator sends none, and the outbox then trims as before.

**Who reads it.** The outbox does, inside `Subscribe`. Stores and released adapters need no change. If a segment is unreadable or takes 3 s, the answer is `HISTORY_TRIMMED`, and the replica copies a peer.
The price: a replica that was down for an hour replays that hour, where it used to copy a peer after 20 minutes. Emptying it gives the copy.

**Backups wait for the archive.** Otherwise both backups of a shard could be newer than the archive's end, and no generation restorable: in a test with short intervals, or if only the outbox
has lost access to the bucket. A host skips a backup while the archive has not reached its newest one.

## The restore

| Option | Verdict |
|---|---|
| Write the nodes' data directories | Needs every machine, every engine and Raft's files; impossible for adapters |
| Merge backups and archive into checkpoints of one generation | A second implementation of the write rules, with a shard in the command's memory |
| Keep the `cluster_id`, and begin a new history | An old session token would be satisfied by a cluster that lacks its write, unless tokens and gateways learn of histories. Old nodes and caches survive |
| Let the new cluster read the lost one's objects | No copy, but damage shows only when a store meets it, after the generation was announced |
| Copy to a new `cluster_id`, and let the stores recover as usual | **Chosen.** Tokens, data directories and calls between nodes already carry the id. The source is only read, and every byte is checked before the answer |

- The copies say that the cluster is closed. Otherwise a store would keep every replayed version, because no coordinator raises the floor yet, and stop at its history budget.
- The genesis record is 2³² generations later. No number then means two things, also not a `written_generation` that an application has kept. The same number is every stream's epoch, which fences old producers.
- The manifest is written last. A damaged object starts the copy again without it, under a new history id, and so does a crash. A restore cannot resume, which keeps it to one code path.
- A key has the newest generation outside a span, so planning needs only listings. `TestPlanHasTheNewestConsistentGeneration` compares the plan with a search over all generations.
- An open backfill is dropped, because its staged chunks are in no generation.
- Capture confirms a commit to the slot once it is acknowledged, about 2 s before it is archived. After a restore the slot is therefore ahead, and capture copies all tables, as it does for any such slot.
  Confirming only archived commits would avoid that, but an unreachable backup location would then fill the source's disk.

## Measurements

`go test ./test/restore -v -run UnderLoad/file -blocks N -block-size 50 -filler-bytes 180 -checkpoint-interval 30s`: 12 feature and 12 graph shards, one process for each role and store, and a `file://` location
on the same disk. Four producers write at about 100,000 events/s until every process is killed. Afterwards every row is read and compared with the model. One run each, on 24 CPUs of a shared
machine with a load average of 110 to 250, and probably from the page cache.

| `-blocks` | Items | `genpin restore` | Until the first read | Acknowledged transactions that were not archived |
|---|---|---|---|---|
| 5,800 | 3,002,786 | 1.3 s | 4.5 s | 848 of 27,675 |
| 8,200 | 4,245,516 | 7.9 s, for 0.9 GiB | 19.5 s | 613 of 38,012 |

The second run shared the machine with more work, which probably explains more than its size does. The archive interval was 1.5 s. The `local` profile, real S3 and the archiver's CPU were not measured.

## What failed

- The file driver's listing fails if a file is renamed during it, which an archive does all the time, and it takes an unreadable directory for an empty one. A test found the first. Directories are now listed directly.

## Limits

- An archive that begins in the middle of a log (after an upgrade, or the loss of the location) takes the streams from the applied state. It cannot be restored until it has reached that state.
- A shard that loses every replica now depends on one copy of each segment since its newest backup, where it had three logs. Use a location that is itself redundant.
- The restore passes all data through one machine, 12 objects at a time.
