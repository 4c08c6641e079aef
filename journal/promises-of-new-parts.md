# Promises of the parts that are new since a358601

Three independent testers (models) listed these from the documents of 8aafbad, before they tested those parts. The ids of their finds refer to them.

## Core

| Id | Promise | Source |
|---|---|---|
| HOST-1 | One process holds any set of shards of a store, with one log, index and stream; each shard has its own versions, floor, checkpoint and backups. | docs/architecture.md, Stores |
| HOST-2 | A shard that is behind or restoring follows the outbox alone, and delays no other shard. | docs/architecture.md, Stores |
| HOST-3 | A query for a shard that the host lacks is an error, never a wrong answer. | docs/architecture.md, Stores |
| HOST-4 | During a shard move no read fails and every lease stays valid, whichever node crashes. | docs/operations.md, Moving shards |
| HOST-5 | A surplus replica loses its data only once every target host can serve every leased generation. | docs/architecture.md, Coordinator |
| HOST-6 | Once the faults end, every shard move ends and every replica serves every key. | docs/guarantees.md, recovery |
| HOST-7 | The coordinators' placement overrides the `shards` of the cluster file. | docs/operations.md, Moving shards |
| HOST-8 | A document shard is readable once its index is trained, or after 10 s. | docs/architecture.md, Stores |
| WALK-1 | The pages of a walk are its steps at one generation, each once, wherever its shards are. | docs/guarantees.md, pages |
| WALK-2 | A page does not depend on where the walk was split between a host and the gateway. | docs/architecture.md, Stores |
| WALK-3 | If one host has the graph, a walk of ordinary size is one round. | docs/architecture.md, Stores |
| WALK-4 | A page ends early only at 16 MiB or after 100,000 edges to missing nodes; a filter's walk has at most 500,000 steps. | docs/limits.md, Reads |
| LOOP-1 | No legal request, slow client or half-working node fails other clients' reads while healthy nodes could serve them (P10). | docs/guarantees.md |
| LOOP-2 | A read above 1 MiB starts again in a second loop, 4 at a time, with the same guarantees. | docs/architecture.md, Gateway; docs/limits.md |
| LOOP-3 | An overdue query also goes to another replica; both clients hedge a late read and take the first answer. | docs/architecture.md, Gateway; docs/api.md, Streaming calls |
| LOOP-4 | Leased reads need no coordinator majority, even on a new gateway. | CHANGELOG.md; docs/api.md, Choosing the generation |
| LOOP-5 | Connections take turns, and those above an equal share are refused first. | docs/architecture.md, Gateway |
| LOOP-6 | A read that reaches its deadline in an overloaded gateway fails with `OVERLOADED`, and names no healthy shard. | CHANGELOG.md, Fixed |
| LOOP-7 | A gateway that has lost the coordinators or a shard fails its health check, and still serves what it can. | docs/architecture.md, Gateway |
| STAGE-1 | No published generation holds only some parts of a staged transaction. | docs/guarantees.md |
| STAGE-2 | Abandoned parts are never visible; opening the stream again discards them. | docs/guarantees.md; docs/api.md, Staged transactions |
| STAGE-3 | A resumed transaction keeps every acknowledged part, and reports the last position. | docs/guarantees.md; docs/api.md |
| STAGE-4 | Parts apply in order, and a repeated one is staged once. | docs/api.md, Staged transactions |
| STAGE-5 | After 10 idle minutes the parts are discarded and the producer is fenced. | docs/api.md; docs/limits.md |
| STAGE-6 | Until the commit, the stream accepts no other transaction. | docs/api.md |
| SPAN-1 | A commit above 8 MiB is delivered by consecutive generations that hold nothing else; only the last is published. | docs/architecture.md, Outbox |
| SPAN-2 | During a span reads go on at the generation before it, and other appends wait. | docs/api.md, Staged transactions |
| SPAN-3 | A staged transaction is applied even above `history_budget`; only later writes wait. | docs/api.md; docs/store-protocol.md, rule 12 |
| SOURCE-1 | `staleness` is an upper bound on the time since the generation held everything that the followed sources had committed. | docs/guarantees.md, staleness |
| SOURCE-2 | From the declaration until the first marker is published, staleness is unknown and every `max_staleness` fails. | docs/api.md, Following a source |
| SOURCE-3 | A stream that lags by over 1 s is the `publication_blocker`, with its `source_status`; other reads go on. | docs/api.md |
| SOURCE-4 | A marker may be sent with or without transactions; a following stream never expires. | docs/api.md |
| SOURCE-5 | Staleness becomes unknown only if every coordinator has restarted since the marker was created. | docs/api.md |
| PAIR-1 | After one of three members has been silent for 5 s, either or both others can restart, and service resumes unaided. | docs/operations.md, A lost member |
| PAIR-2 | Pairing loses no acknowledged event, also with an old or empty disk. | docs/operations.md; docs/guarantees.md, Fault model |
| PAIR-3 | A member waits only in the three listed cases; status then names the awaited member, and `skip-member` ends the wait. | docs/operations.md, A lost member |
| PAIR-4 | A leader that cannot do its job hands over. | docs/architecture.md, Recovery of Raft members |

## Clients and capture

| Id | Promise | Source |
|---|---|---|
| P9 | A generation holds exactly what the mapping gives for one commit of the source; no value changes silently; staleness includes the source's lag. | guarantees.md |
| EDGE-1 | After DDL, TRUNCATE, a changed mapping, a lost slot, or a restored or different source, capture copies the affected tables by itself, as the table of events says. | capture.md, Copies |
| EDGE-2 | A copy is one staged transaction: readers see the previous state of all tables, with its true staleness, until it is whole. | capture.md, Copies |
| EDGE-3 | A copy removes the items that no row gives, deletes only items that capture saved, and stops only if the ids differ from those it saved. | capture.md, Copies |
| EDGE-4 | An interrupted copy continues after a crash of capture or a lost connection. | capture.md, Copies |
| EDGE-5 | It starts over after 10 minutes away, a changed mapping or table, or a restart or failover of PostgreSQL. Capture reconnects by itself. | capture.md, Copies |
| EDGE-6 | Partitioned tables are captured; a new partition is copied alone; detach, drop, truncate or attach copies the table. | capture.md, The source, Copies |
| EDGE-7 | Capture uses the primary of a host list, continues from a synchronized slot if the promoted server has the last saved commit, and otherwise copies all tables. | capture.md, Failover |
| EDGE-8 | Capture saves no commit that still waits for a synchronous standby. | capture.md, Failover |
| EDGE-9 | Capture stops only if the source's current state cannot be reflected; a running capture retries until it is corrected; at the start it exits with status 1. | capture.md, When capture stops |
| EDGE-10 | A second instance stops the first. | capture.md |
| EDGE-11 | Values that SQL considers equal give the same id, label and property; incomparable pairs are refused in the mapping or the filter. | capture.md, Mapping file |
| EDGE-12 | Columns convert as the type table says; a value that would be rounded is invalid; `on_invalid: omit` leaves out only the value if the item can exist. | capture.md, Mapping file |
| EDGE-13 | HTTP, the command line, capture and both clients convert alike; a value is read back as written, or refused with INVALID_ARGUMENT. | api.md, Values |
| EDGE-14 | Python keeps a value exactly or raises InvalidArgumentError with `field`; NumPy, Decimal, datetime and UUID convert as its table says. | python.md, Values |
| EDGE-15 | A staged transaction of any size is visible in one generation; abandoned parts never are; a repeated part is staged once. | api.md, Staged transactions; guarantees.md |
| EDGE-16 | Reopening discards the parts, unless `resume_transaction` is set and a part had a position; then every acknowledged part is kept. | api.md, Staged transactions |
| EDGE-17 | `append --atomic`: the whole input, of any size, becomes visible together or not at all, also from a pipe. | cli.md, append |
| EDGE-18 | `append` without `--stream` uses a temporary stream and deletes it; after a failure the stream stays for resuming. | cli.md, append |
| EDGE-19 | Input files may have a BOM, UTF-16, CRLF and blank lines; a bad line in a file changes nothing; errors name file, line and field. | cli.md, append |
| EDGE-20 | With `follows_source`, staleness is at least the age of the oldest marker, unknown before the first, and the stream never expires. | api.md, Following a source |
| EDGE-21 | DeleteStream fences the producer, keeps its events, ends its share of staleness, and is safe to repeat with `epoch`. | api.md, Streams and retries |
| EDGE-22 | ListItems gives the keys of a shard at `min_generation` or later. | api.md, Staged transactions |
| EDGE-23 | Both clients hedge late reads, avoid slow gateways and replace silent connections, so one gateway's failure fails no read. | api.md, Streaming calls; P10 |
| EDGE-24 | Python: `timeout` covers a whole call; after UnavailableError, repeating the same producer call applies it once. | python.md |
| EDGE-25 | Python: threads share a Client, event loops an AsyncClient; a client works after fork, and a producer is refused. | python.md |
| EDGE-26 | Python uses direct streams, and gRPC through an HTTP/2 proxy. | python.md |
| EDGE-27 | Scopes: `append` for DeleteStream, CreateSourceMarker and ListItems, `admin` for MoveShards, a certificate for internal services; the same over gRPC, HTTP and direct streams; no scope implies another. | security.md |

## Operations

| Id | Promise | Source |
|---|---|---|
| ARCH-1 | A follower of each outbox set archives new generations every 2 s; the archive reaches back to the oldest kept backup. | operations.md, Backup and restore |
| ARCH-2 | The outbox discards only what is in `backup_url`, and reads the archive for a replica that needs more. | configuration.md, Cluster; operations.md |
| ARCH-3 | While the location is unreachable, reads and appends go on; `GenpinArchiveFailing` fires before the disks fill. | operations.md, Backup and restore |
| ARCH-4 | A shard that loses every replica is restored automatically from backup, archive and outbox, and loses nothing. | operations.md, table; guarantees.md, Fault model |
| ARCH-5 | A lost backup location is refilled automatically by the archive and the next backups. | operations.md, table |
| ARCH-6 | A cluster that has lost its outbox does not start anew; a new one records itself before its first acknowledgement. | operations.md; CHANGELOG.md, Fixed |
| ARCH-7 | `genpin_outbox_archived_generation` is the newest generation of the set that a restore can reach. | monitoring.md, Metrics |
| REST-1 | After the loss of a whole outbox set or every disk, a restore loses only what was not archived, normally the last 2 s. | guarantees.md, Fault model; operations.md, table |
| REST-2 | The restored data is exactly one generation of the lost cluster, with no partial transaction; numbers continue 2^32 higher. | operations.md, Restoring; guarantees.md |
| REST-3 | Old session, lease and page tokens get `INVALID_ARGUMENT`; certificates and bearer tokens stay valid. | operations.md, Restoring |
| REST-4 | Streams have the sequence and checkpoint of that generation; old producers get `STREAM_FENCED`. | operations.md, Restoring |
| REST-5 | An open backfill is ended with its visible chunks; backfill names are free again; moved shards are on the file's hosts. | operations.md, Restoring |
| REST-6 | `restore` changes nothing of the lost cluster, can be repeated, and the new cluster refuses to start until it has finished. | cli.md, restore |
| REST-7 | It checks every object, uses the older backup for a damaged one, stops before a damaged segment, or fails and names the objects. | cli.md, restore |
| REST-8 | It refuses a started `cluster_id` and a lost cluster without an archive. Hosts and addresses may change. | cli.md, restore; operations.md |
| MOVE-1 | During a move no read fails and every lease stays valid, whichever node crashes. | operations.md, Moving shards |
| MOVE-2 | `genpin shards` returns once the changes are complete, may be interrupted and repeated; a drained host may then be stopped. | cli.md, shards; operations.md |
| MOVE-3 | The recorded placement overrides the file's `shards`; once faults end, every move ends. | operations.md; guarantees.md, recovery |
| MOVE-4 | Single-shard processes merge into hosts with `shards: []`, and can then be stopped and removed from the file. | operations.md, Moving shards |
| MOVE-5 | A lost host can be drained without its answer, or started empty at any address; no other node needs a restart. | operations.md, Replacing |
| MOVE-6 | By default a shard stays on as many machines; `--without-replacement` refuses the last replica; `--dry-run` changes nothing. | cli.md, shards |
| MOVE-7 | Editing a host's `shards` and restarting works: it keeps an unlisted shard until the other hosts are ready. | configuration.md, Changing a cluster |
| MOVE-8 | After all coordinators lose their disks, shards move back to the file's hosts. | operations.md, table |
| LOST-1 | After 5 s of silence of one of three members the others pair; either or both can restart, and service resumes unaided. | operations.md, A lost member |
| LOST-2 | In the remaining waits, status names the member; starting it, an empty replacement or `skip-member` ends the wait. | operations.md, A lost member, What goes wrong |
| LOST-3 | `skip-member` loses nothing unless another disk was replaced or rolled back; it changes nothing for a heard member or without a majority. | cli.md, skip-member |
| LOST-4 | A lost member starts empty under its name, and copies the log before it votes. | operations.md, Replacing |
| UPG-1 | Data, backups, cluster files, tokens and running clients of a358601 keep working. | CHANGELOG.md |
| UPG-2 | A cluster is upgraded while it serves: outbox nodes, coordinators, stores, gateways, one at a time. | CHANGELOG.md, Upgrade steps |
| UPG-3 | Store directories are migrated, and a358601 then refuses them. | CHANGELOG.md, Upgrade steps |
| UPG-4 | A store host goes back to a358601 with an empty directory, and is rebuilt from a sibling. | operations.md, Restarts and upgrades |
| UPG-5 | An adapter for one shard can be drained, keeps its data and takes no other shard. | operations.md, Moving shards |

Outbox sets cannot be added: operations.md says that they are fixed.
