# The sizing formulas against measurements

The measurements are of commit `8aafbad` or earlier.

`genpin status` shows a replica's data as `LIVE` and `HISTORY`. The formulas are fitted to [the runs on many machines](results-many-machines.md); the last
column compares them with the `full` profile there. They leave out the network stack's CPU. Keep machines below 70% CPU with one of them down.

| What | Formula | Formula / measured |
|---|---|---|
| A replica's history | its written bytes/s × 75 s; set `history_budget` to several times this | document shard 8 / 7.6 MiB |
| A feature host's memory | 1.1 × (data + history) + 0.3 GiB | 12.6 / 12.0 GiB |
| A document host's memory | 1.5 × (data + history) + 0.3 GiB | 2.7 / 2.6 GiB |
| A graph host's memory | 0.85 × (data + history) + 0.3 GiB | 18.2 / 17.3 GiB |
| A `pebble` host's memory, in place of those three | 1 GiB × its shards + 1.8 GiB, plus a document host's vector index. Each shard fills its own cache of 512 MiB, which the garbage collector can double in the release archives' binaries | measured only on a small graph host with 3.7 GiB of data: 2.8 / 2.7 GiB with one shard, and 5.8 / 4.5 GiB with 4 |
| A store host's disk, with `memory` | 2.1 × (data + history), because the log of an initial load stays until every shard has a checkpoint. Below 3 ×, [checkpoints are more frequent](../docs/store-protocol.md). Each slow backup or transfer to a peer needs up to 1.25 × one shard more, except with `postgres` | graph: 23 GiB of log for 21 GiB. The peak was measured only on a small host: 168 / 142 MiB with 4 shards, and 165 MiB with one |
| A store host's disk, with `pebble` | 5 × (data + history), and the same space for slow backups and transfers. Its tables take another 1.4 to 2.3 × the data, and need space to be compacted. At 4 ×, a catch-up mostly waits for checkpoints | Measured only with incompressible shards of up to 100 MiB, through a catch-up: 2,184 / 1,910 MiB with 4 shards, and 577 / 478 MiB with one |
| Backups | 3.5 × data, while the third is written, plus 2 hours of events, plus the [stream tables](../docs/operations.md) | 189 / 175 GiB, without the events |
| An outbox node's disk | 2 GiB + (the initial load + the events of the longest outage of `backup_url` to outlast) ÷ sets | 58 / 22 GiB, all that the disks had, so the load waited for the archive; 0.2 GiB afterwards |
| A gateway's memory | 1.5 × `document_cache_size`; make that twice the documents' text | 3.0 / 2.7 GiB |
| A gateway's network | its reads/s × the answer's size, about 26 KB with 20 texts and 3 KB without | 79 / 76 MB/s at 3,050 reads/s |
| A gateway's cores | 0.85 + 40 µs × its reads/s | 0.97 / 0.99 |
| A feature host's cores | 0.35 + 6 µs × (its reads/s + its events/s) | 0.45 / 0.49 |
| A graph host's cores | 0.35 + 45 µs × its walks/s + 6 µs × its events/s | 1.08 / 0.94 |
| A document host's cores | 0.1 + its searches/s × (70 µs + 0.25 ns × its documents) + its writes/s × 60 µs | 1.12 / 1.09 |
| An outbox leader's cores | 0.45 + 15 µs × its set's events/s with many producers, or 4.5 µs with few; a follower needs half | 1.2 / 1.3 |
| The coordinator leader's cores | 0.5 | 0.5 / 0.43 |

- Every read searches every document shard, so add document replicas, not shards, until the data or the writes no longer fit one machine. Prefer few large
  machines, because each replica indexes every write. With 2 replicas, either must be able to take all searches alone.
  The formula is for clustered vectors of 128 dimensions; [other data costs more](results-search.md): 80,000 real text vectors of 300 dimensions take about 490 µs a search with AVX2, and 200 to 300 with VNNI.
- The formula for a gateway's cores is for the Go client with packed features. To its 40 µs a read, add 25 for named features, 75 for unary gRPC, 110 for HTTP, 25 for Python's asyncio and 80 for Python's threads;
  see [the measurements](results-workloads.md#interfaces). At 30,000 reads/s, HTTP with named features thus needs 4 more cores in all.
- A gateway sends one message to each host, however many shards that holds, so shards cost little, except for the memory of `pebble`. Their number is fixed, so give a new store 12, or enough
  that each stays below 4 GiB at the size that you expect. A host [loads its shards in parallel](../docs/store-protocol.md).
- One outbox set took 180,000 events/s. During an initial load its leader takes 6 cores for 170 MB/s of log, and sends and receives twice that. [Performance on many machines](results-many-machines.md) has load times, and a layout for three large servers.
- On Linux, deleted logs, checkpoints and backups free their space gradually, at 40 MiB/s a process or faster, so `df` lags `du` by up to a minute. A shard's next backup first frees the rest of its deleted one.
- Each store host writes and reads back its share of the shards once in each `checkpoint.interval`. A shorter interval costs more of that, and shortens the replay after a restore from a backup.
- A new gateway has about half its capacity in its first second, while its document cache fills.
