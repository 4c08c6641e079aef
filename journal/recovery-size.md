# The size of recovery, schema caching and server selection

**Target.** The non-test source of these three areas was to shrink by at least 1,500 lines against `1f8b8a7`.

**Result: missed by about 950 lines.** It shrank by 554.

| Area | `1f8b8a7` | Now | Shared files | Net |
|---|---|---|---|---|
| Recovery from a rollback | 2,258 | 2,091 | -31 | -198 |
| Schema caching | 719 | 626 | -1 | -94 |
| Server selection and slot ownership | 1,102 | 840 | not counted | -262 |
| Sum | 4,079 | 3,557 | -32 | **-554** |

Without blank lines and comments, the two columns are 3,205 and 2,796.

## Method

A file whose main job is one of the areas counts whole, by `wc -l`, in each commit. Replacement code counts, including the
operator's command for the marker. Generated code and `.proto` files do not. Paths are below `internal/`, except the clients'.

| Area | Files in `1f8b8a7` | Files now |
|---|---|---|
| Rollback | `termlist/termlist`, `replication/terms`, `outbox/{archive_check,archive_lister,head_check,history_guard,set_check}`, `outbox/restore/term_check`, `outbox/sequencer/history`, `coordinator/{terms,resumption}`, `store/shard/{archive_check,term_check,recovery}`, `store/backup/{directory_pin,history}`, `store/walk/cursor_term`, `gateway/selection/history`, `token/token` | `lineage/lineage`, `outbox/{epoch_claim,head_check,history_guard,set_check,publication_record}`, `outbox/cutlog/blockers`, `outbox/sequencer/{history,head_check,format}`, `outbox/archiver/marker_service`, `coordinator/lineage_record`, `store/shard/recovery`, `backup/{history,epochs,cluster_records}`, `cli/backups`, `gateway/selection/history`, `token/token`, Python's `_tokens` |
| Schema | `gateway/{schema_cache,schema_check}`, `client/{schema_copy,schema_fetch}`, Python's `_schema_copy` | `gateway/{schema_cache,schema_fetcher}`, `gateway/read/schema`, `schema/generation`, `storewire/schema`, `client/schema_fetch` |
| Server | `capture/{selection,selection_monitor,server_name,source_hosts,source_sockets,pooler,source,slot}` | `capture/postgres/{endpoint,markers,pooler,source,slot,slot_name,slot_upgrade}` |

Other files, such as the coordinator's publisher, have grown for other features too. For them, "Shared files" is the net
change by the commits of the design alone: `c887536`, `b9ea210`, `9a48c60`, `fa2dbed`, `0499055`, `d6a26fb`, `b7c765f`,
`714dc7b`, `491268c` and `3834319` for rollbacks, and `0e85afb` for the schema. The commits of capture and of the marker also
split packages, so their changes to shared files cannot be attributed.

Not counted, as separate features: restore's report, the format version, source lag, and declared edge types. Neither is
Raft's own recovery, which the designs do not replace. Package `replication` has grown by about 380 lines, for the fence,
the leadership policy and its package comment.

## Why

The estimate behind the target, 2,200 lines, was of deletions only. Those happened: 19 files with 1,947 lines are gone, and
the gateway's schema cache lost 337 more. But the invariants need code too:

- A claim needs a conditional write, a call to each member, and an error in the status. A marker needs a command.
- The head check, the check of each set's partitions and the guard against empty disks stay. Ancestry shows what an epoch
  has discarded, but these decide whether an epoch may begin.
- The key of a schema needs stamps, a projection, and a field in each store response.
- A rolling upgrade from `1f8b8a7` needs the schema key 0, the renaming of slots, and a head check without an epoch.

What did shrink is the number of mechanisms: one comparison, `Lineage.HasSkipped`, replaces a fork check in each component.

## The search for more

| Looked for | With | Found |
|---|---|---|
| Unreachable code | `deadcode`, `unused`, and names that occur once | One method, now deleted. The rest serves tests or is public API |
| Repeated logic | A search for runs of six lines in non-test files | None in these areas among the 60 longest, only imports and loops of one shape |
| Unused protocol fields | Each field's name in non-test source | None. `observed_published_generation` is read by coordinators of `1f8b8a7` |
| Terms and halts | Each occurrence of those words | Only Raft's own terms, those that identify another set's log, and the schema key of old clients |
| Nodes before `1f8b8a7` | Each mention of a release | Page tokens without a history id, and a fallback for a missing verified head. Both are deleted |

Two more cuts were rejected. The Go client's shared schema fetch could be a plain `singleflight`, but one caller's deadline
would then fail or delay the others. The coordinators' `heldGeneration` looks like a remnant, but it lets a disconnected
replica refuse old outbox disks.
