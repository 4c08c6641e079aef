# What the second release changed

Every difference between `a358601` and `1f8b8a7` that a user could notice, and the steps of a rolling upgrade between them. It describes `1f8b8a7`;
[the changelog](../CHANGELOG.md) has the main points, and what has changed since.

## Breaking changes

| Area | Change | What to do |
|---|---|---|
| Values | A JSON property that a float64 would round, such as `1234567890123456789`, is [refused](../docs/api.md). So is a label name above 256 bytes | Write the number as a string |
| Capture: ids and labels | `19.90` becomes `19.9`, `char(n)` is trimmed, `citext` is in lower case, intervals are justified, and multi-dimensional arrays are nested | Build ids and filter values in the new form |
| Capture: ownership | A copy deletes the items that capture saved and no row gives. It stops instead if another producer has added or deleted ids that fit the template. An id that fits two templates belongs to the longer prefix | Give other producers' ids another prefix |
| Capture: flags | `--split-large-transactions`, `--accept-mapping-change` and `on_truncate` are gone. `TRUNCATE` deletes the table's items | Remove them |
| Capture: invalid values | A `numeric` feature or a number in `jsonb` that a float64 would round, an integer that `types: float32` would round, a JSON object as a label, and an id that its separator makes ambiguous | Set `types` to `string` or `float64`, or set `on_invalid: omit` |
| Capture: refused tables | Inheritance children, row-level security for capture's user, a `citext` id whose only unique index compares it as `text`, and mapped virtual or `regclass` columns, also through `all` | See [the source](../docs/capture.md) |
| Capture: refused columns | Types without one text for equal values in ids and labels, and pairs such as `real` and `numeric` in one template or label name | Map a generated text column, or give both [one type](../docs/capture.md) |
| Capture: vectors | A table whose mapped vector can be NULL or omitted needs `REPLICA IDENTITY FULL`, also with `STORAGE PLAIN` | Run the statement that capture prints |
| Capture: filters | A `from_walk` filter between columns whose types compare differently from their texts fails with `INVALID_ARGUMENT`; `genpin schema` lists their names | Give both columns one type, or map a generated column |
| Capture: versions | PostgreSQL 15.14, 16.10, 17.6, 18.0 and their later minor releases are supported. Earlier ones can lose changes, and are refused, as are other major versions | Update PostgreSQL first |
| Capture: standbys | `synchronous_standby_names` with `*` or with capture's name is refused | Name the standbys |
| Capture: stops | A running capture no longer exits on a stop, but waits until the source is corrected. Staleness grows until then | Alert on `GenpinSourceLagging`. Run `genpin stream delete` when you retire a capture |
| Capture: slot | On an idle source, `confirmed_flush_lsn` can stay one byte behind, so a shutdown of PostgreSQL waits up to `wal_sender_timeout` for a capture that is paused or cut off | Let scripts that wait for capture read `pg_stat_replication.write_lsn` |
| Capture: servers | `target_session_attrs=read-write` applies. Without that parameter, a list of servers, or a host name with several addresses (also of one server), skips those that are read-only for all roles. At its start or after losing its server, capture waits while several primaries are reachable, unless all but one are known to be read-only. A read-only role hides that setting; capture then also does not return to a lower timeline, and after it has seen two possible primaries, refuses the one that remains. Neither a write there nor a change in DNS ends that refusal | Add `target_session_attrs=primary` to follow a read-only primary. Stop the other primaries, or list only the one to follow. With a read-only role, then restart capture |
| Capture: missing servers | While a listed server is down or a standby of another history, capture connects to the others every second, and takes a lower timeline or another system only after a write to a mapped table there. So it does beside an unfenced former primary, after a failover to a lagging or restarted standby | List only the primary to end the wait |
| Capture: mapping file | An unquoted `null` or `~` in place of a name is refused, also as `text`, `schema` or `name` | Quote the name, or leave the key out |
| Capture, `postgres` engine | A role that a login trigger selects does not apply | Use `role=` in the URL, or `ALTER ROLE ... SET role` |
| Capture, `postgres` engine | A transaction pooler is refused. The engine also refuses a proxy or session pooler that drops startup parameters | Connect to PostgreSQL directly |
| Streams | `OpenStream` takes as long as an append. A `request_id` that a later call has superseded gets `STREAM_FENCED` | Use a new id |
| Values | A `float32` feature refuses an integer that it would round | Use `float64` or `int64` |
| Backfills | The name of an ended backfill is always refused with `BACKFILL_ENDED`, also without `require_unique_name`, and also if it ended before the upgrade | Give each run of a job a new name, for example with the export's time |
| Backfills | `StageBackfillChunk` returns only once its chunk is bound to a generation, so it waits for as long as the store is behind, not at most 1 s | Repeat it after a timeout |
| `max_staleness` | Without a coordinator majority, or behind a lagging replica, such reads work for `grant_window` (10 s), not for their whole bound, so that each gets a whole lease. After that, leased reads without coordinators have no `staleness` | Raise `grant_window` if you rely on longer |
| Walk filters | Edges to missing nodes count towards the 500,000 steps of a `from_walk` filter | Delete such edges |
| Command line | The first release's `append --stream` and `backfill` do not resume what the new commands have saved | Resume with the new binary |
| Command line | `append --stream` without `--atomic` saves the complete lines of a file whose last line is half written, and then fails | Use `--atomic` to save nothing of such a file |
| Page tokens | They are about 24 characters longer. An earlier gateway refuses a new one whose page ends after an id of over 1,007 bytes, or before a sibling whose id is that id followed by U+0000 | Repeat the page on an upgraded gateway |
| Both clients | A client stays with the first cluster that it reaches. Tokens are 11 characters longer, lease tokens 22 | Restart clients after a change of `cluster_id` |
| Go producer | Errors of `Append`, `Flush` and `StageBackfillChunk`, a context's included, can be wrapped in `ErrOutcomeUnknown` | Use `errors.Is` and `errors.As` |
| Python sessions | A `page_token` below the session's generation is refused | Use `iterate_walk` or a snapshot |
| Cluster files | Nodes refuse each other if their files differ in a count, or in the names of the coordinators or outbox nodes | Give all nodes the complete lists |
| `backup_url` | An S3 URL with a path, and a file URL that is relative or has a host, are refused. The first release ignored the path, or used the working directory | Remove the S3 path, which keeps the location, or write the absolute directory |
| Recovery | An outbox set that has lost a majority of its disks waits for them or for `genpin skip-member`. After a majority of set 0 restarts, appends wait for a coordinator and a replica, and for as long as `backup_url` fails or does not answer; reads wait up to 10 s for it. The first append also waits 2 s for a member of set 0 that is down, and up to 10 s if the archive is empty or a member's listing is slow. After the coordinators restart, or before a first publication, reads can fail with `COORDINATOR_UNAVAILABLE` until every shard has the head and the outbox answers | Start all roles together. Repair `backup_url`, or name another location |
| Recovery | A restarted replica that has reached neither the outbox nor a coordinator answers only reads with a new `lease_token`, or those of an upgraded gateway that has heard from a coordinator | Start an outbox node or the coordinators |
| Gateways | A gateway closes its connections and resets its metrics if the published history contradicts the one it knows, or if the sequencer had an election while it heard from no coordinator for the retention window | Nothing: clients reconnect |
| Outbox sets | While one set has no serving node, the others refuse appends after about 2 s, and so the calls that open or delete a stream or begin a backfill | Nothing: producers retry |
| Outbox memory | The limit on queued backfill chunks applies to each store, so a node can hold 768 MiB of them | Allow for that memory |
| `history_budget` | A replica may hold twice the budget for 75 s to catch up. A backfill that rewrites rows uses half of what live events leave | Allow for that memory |
| `postgres` engine | A schema that belongs to an unrelated role is refused | `ALTER SCHEMA ... OWNER TO` the replica's role |
| `postgres` engine | Its first start adds the column `last_cut bytea` to the table `state`, which waits for a running `pg_dump` | If logical replication copies that table, add the column on the subscriber first |
| Backups | A backup that is slow enough to pause its replica is spooled to the local disk, and fails without room there. Slow transfers to peers are spooled too. The `postgres` engine needs neither | Keep 1.25 times the largest shard free for each of them |
| Archive | If the streams of an outbox set and their checkpoints exceed 64 KiB, earlier releases cannot read most new segments. Until they are upgraded, outbox nodes report archive failures, and store hosts may fail their backups | Upgrade the outbox nodes and the stores without a long pause, and run `genpin restore` with the new binary |
| Store disks | A host whose disk has no room for a round of checkpoints stops committing at once, not only when the disk is full. `pebble` needs 5 times its data and history | [Enlarge smaller disks](../docs/operations.md) before the upgrade |
| Status | A stopped host stays listed, and `GenpinReplicaOutOfSync` fires, until it is drained. A silent replica also reads `not in sync`. Only a shard's backup writer reports `backup_generation` | Drain hosts that you remove, and take the maximum over replicas |
| Go client | A read that times out returns its last server error, if it had one, instead of `context.DeadlineExceeded` | Test the error's reason too |
| Go package `genpinv1` | `ReplicaRoute.IsInSync` is now `IsAwaited`. The Raft, outbox peer and fault protocols have left the package. The wire format is unchanged | Rename the field when you rebuild |
| Python client | `timeout` includes waiting for an earlier call on the same producer or snapshot. Labels of `True` and `1.0` are `true` and `1`. A producer is refused after a `fork`, and so is an iterator that a failed call has consumed. On Windows, `AsyncClient` needs a `SelectorEventLoop` | Write such labels again. Open a producer in each process. Repeat a call with a list or a new iterator |
| Python client: proxies | Direct streams do not use `grpc_proxy` or `https_proxy` | Let the client reach the nodes, or give it a reverse proxy's address |
| Store adapters | One that does not use `storekit` must honor `required_generation` ([rule 12](../docs/store-protocol.md)), or a transaction above `history_budget` holds publication back. A document store must also check `Schema.filter_restrictions`. Only backups in `backup_url` let the outbox trim | Rebuild with `storekit`, or implement these |
| Health | `/healthz` [fails on a running node](../docs/monitoring.md) that cannot do its job, and on all gateways without a coordinator majority | Do not restart nodes by it, and let load balancers fail open |
| Metrics | A shard's `genpin_store_` metrics have the label `shard`, and `genpin_gateway_reads_in_flight` has `loop`. `genpin_gateway_hedges_total` counts queries instead of messages | Update dashboards and alerts |
| Alerts | `GenpinReadErrors` fires after 2 minutes, and those for a missing leader after 70 s. `GenpinBackupsFailing` has the label `shard` and needs upgraded hosts, and `GenpinArchiveFailing` has no `instance`. Hosts that are cut off from the outbox raise `GenpinStale` without `GenpinPublicationBlocked` | Install the rules after the upgrade, and adapt their routes |
| Backup location | Outbox nodes use it too. A new cluster waits for it, and needs a `cluster_id` that it does not have yet. Stores write no backup while outbox set 0 has no reachable majority or has halted. `checkpoint.interval` defaults to `1h` instead of `10m` | Give outbox nodes access, and [allow for the archive](../docs/operations.md) |
| Token scope `append` | It can list all ids, without their values, and delete streams | Review who has it |
| `genpin up` | A new cluster has one partition, and two hosts with 12 shards for each store. Existing clusters keep their shape | Nothing |

## Steps

1. Adapt applications, backfill jobs, cluster files, capture's source, mapping and command line, load balancers and probes to the table above.
2. Let outbox nodes call the coordinators, and list, read, write and delete objects in `backup_url`. Let store hosts list and read those objects. On S3, also allow both roles `s3:ListBucketMultipartUploads` and `s3:AbortMultipartUpload`.
   Run `chmod -R go-rwx` on a `file://` location, and run all nodes that use it as one user.
3. [Restart the nodes one at a time](../docs/operations.md) with the new binary, in this order: outbox nodes, coordinators, stores, gateways. Data directories are
   migrated, after which the first release refuses them, and every earlier binary those of coordinators. The last outbox node of each set and the last coordinator each cause one election. Change no lease setting meanwhile. Use no staged transaction, source or shard move until every node is upgraded.
4. Give PostgreSQL one spare replication slot, and restart capture with the new binary. It recreates its slot and copies all tables. Until the copy is visible, readers get the previous state and
   reads with `max_staleness` fail. Capture stops if it finds an item that fits a template and has no row, such as one under an old id, or one whose row was deleted while capture was stopped. Once you have checked that no other producer
   writes such ids, pass `--replace-existing-items` to delete them.
   A capture that has already made this copy resumes without another. If a partition ever had a row filter, or a mapped column swapped names with a generated one, cause one with `ALTER PUBLICATION genpin SET (publish = 'insert, update, delete, truncate')`.
5. Install the new `deploy/prometheus/alerts.yaml`, and upgrade the clients when convenient. Programs that build their own requests should then send `open_request_id` with each append, and `history_id` with each backfill chunk and end, so that a new cluster of the same id refuses them.
6. Optionally, [merge the processes of single shards into hosts](../docs/operations.md), which saves CPU on every read.
