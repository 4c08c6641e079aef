# Store hosts

With one process for each replica of a shard, `local` had 32 store processes. Each paid for a subscription message, an fsync, a report and
several wake-ups in every generation, whatever it held (`store-replica.md`), and a read sent one message to each shard of each round. A host
is one process with any set of shards of one store.

## How shards with different positions share a subscription

Normally all shards are at the same generation. After a restore, a move or a pause at the history budget, one is not.

| Option | Verdict |
|---|---|
| One subscription from the lowest generation | A restored shard that is minutes behind would stop the other eleven until it had caught up |
| A position for each shard inside one subscription | The outbox would need a scheduler, and one large catch-up response would still delay the next generation of the others |
| A subscription for each shard, with only the commit shared | Keeps the message and the wake-up for each shard, which are the cost |
| **Followers (chosen)** | A follower is the old applier over a fixed set of shards. A shard that is behind has its own. Two that are within 8 generations are stopped, and one is started over their union from the lower generation; a shard skips what it has |

A merge costs a new connection, once. Nothing is handed over between live subscriptions, so there is no protocol to get wrong, and a host with one
shard runs the same code. Shards that are far behind after a restart catch up together, in one follower.

A shard within an eighth of its history budget joins no other. Otherwise one that hovers at the budget would pause, leave, resume and rejoin ten times a
second, and its neighbors would subscribe again each time.

## The protocol

A subscription for one shard is byte for byte the old one: further shards go in `additional_shards`, and a slice names its shard by an offset that
is 0 for the first. An outbox that does not know the field would silently send the first shard alone, and the others would commit empty generations.
So the response repeats the number of additional shards, and the host refuses any other.

Reports got a new call, because a host may hold no shard at all. The coordinator turns the old call into a host with one shard.

**A wrong answer that the first benchmark found.** The agreed rule was that a search without a list of shards covers all of the host's. The previous gateway
sends one such search for each shard and merges the results, so with two document shards on a host it returned every document twice: 3,639 violations of P8
in a 5 s run. The same would have happened to an operator who made hosts before upgrading the gateways. Such a search is now refused unless the host holds exactly
the one shard of its cluster file.

## One log, a checkpoint for each shard

- A commit appends one record for each shard and syncs once. A record for all shards would save 30 bytes a shard, but format 1's records could then not stay
  in the log, and replay could not pass a record to a shard's goroutine without decoding it.
- A restart reads the log once and feeds a goroutine for each shard. A scan for each shard is simpler, but after an initial load the log is the only copy,
  and twelve scans read it twelve times.
- A checkpoint's name holds the log position at which the shard continues. Generations alone are not enough: a shard that was restored to an older backup has
  newer records from before the restore, which would look like a gap.
- Every shard has a checkpoint, if need be an empty one, and a shard without one is empty. Discarding a shard is then one `unlink`, although its records stay in the log.
- The log is truncated below the oldest checkpoint, so the trigger is the host's and always picks that shard. With a trigger for each shard, a busy one would
  write checkpoints that free nothing while an idle one held the log for ten minutes.
- A restore used to import and then export a checkpoint. It now writes each chunk as it imports it.
- A damaged log discards all shards. Falling back to the checkpoints would be safe and would save the copy, but needs their positions rewritten; not built.

Loading 12 shards on 8 shared cores, with the files just written (`BenchmarkRestart`, 6 million keys; the second run with 400 B was cut off):

| Value size | From checkpoints, MiB/s | From the log, MiB/s | Writing the checkpoints, paced, MiB/s |
|---|---|---|---|
| 100 B | 722, 1,190 | 508, 437 | 50, 43 |
| 400 B | 722 | 547 | 66 |

A run with 3 million keys at a load average of 65 gave 346 and 492. Whole processes restarted from the log at 424 (features) and 366 MiB/s (graph), short of the goal of 500. In a
profile the scan of the log is a sixth of the replay, and the rest is the engine and page faults, so the rate follows the cores that the process has.

Format 1 is migrated by two renames. Its records name no shard, so the identity file keeps that shard for good, under a new key. The previous release misses its own
key and refuses the directory; it would otherwise apply other shards' records to its own. The test crashes the migration before every file operation.

## Reads

A batch takes one view of each shard, reads, and checks the floor and the session of each shard that it used. If one has changed, the batch is read again. A walk gets
its engines through the same check, so a shard that is absent, restoring or behind is "unread", never "empty".

A backend call may be a round trip for an adapter, and the lookups of a batch alternate between shards, so the first version made about one call for each lookup.
Those are now grouped by shard and sent at once. Built-in engines keep the request's order and write straight into the response.

Decoding, reading and encoding allocate nothing for lookups (`BenchmarkLookup`).

## Backups

Every shard had 16 MiB/s of backups, so a host of twelve had 192. In a 15 s profile of a graph host at 300 reads/s and 50,000 events/s (400,000 customers, heavy steal time),
backups took 0.65 of 2.2 CPU seconds, applying 0.45, the log 0.39 and reads 0.24. The rate is now the host's, backups run one at a time, and the
coordinator alternates the writer between a shard range's hosts.

S3's upload manager aborts a failed multipart upload with the context whose cancellation made it fail, and the blob library does not expose its timeout for that. The host lists and
aborts the key's uploads itself, and after each backup those that two newer backups supersede, which covers crashes.
