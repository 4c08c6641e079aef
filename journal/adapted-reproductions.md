# Adapted reproductions

By an independent tester (a model), who wrote none of the fixes that the scripts are about. [adapted-reproductions.patch](adapted-reproductions.patch) is the
difference from the scripts of `1f8b8a7`. The two earlier adaptations are in this file's history.

**On `074faced`, 149 scripts pass, 3 do not, and 8 had not finished when the run was stopped**, as checked by a third tester (a model). One failure is K25.
`earlier_outbox_disk_overwrites_majority` failed and `earlier_outbox_disk_corrupts_running_majority` ended in its setup: both timed out waiting for service, at a load average above 400.
In the first a node was still opening its log. Each passed one further run, made to find the cause, at a lower load. The controls were not run.
Without a result: `slow_s3_backup_never_completes`, `pipelined_chunks_fail_on_outbox_failover`, `postgres_failover_resurrects_deleted_rows`, `postgres_silent_connection_stops_publication`, `postgres_statement_timeout_blocks_restore`, `postgres_switchover_keeps_old_connection`, `search_results_exhaust_replica_memory`, `stalled_replica_stays_backup_writer`.

**On `b75665bc`, 159 of 160 scripts pass**, as checked by a second tester (a model). The failure is K25. Three of the 159 had ended with an error of their setup, and passed
in a second run: one had lost files of the Go build cache, and two needed the change of `lib/harness.py` below. The controls were not run.

**On `cd44eb6`, 159 of 160 scripts pass.** The failure is K25. An earlier run on `eccc29d` was stopped after 153 scripts, with the same single failure.
The controls were not run, and neither were the adapted scripts on the release that had their bugs.

| Script | Change | Verdict |
|---|---|---|
| `corrected_row_stops_replay`, `reserved_capture_takes_other_slot` | `on_invalid: stop`, the former default | As strict: the copy must still stop at the NaN. Slots are now named by history, so the second can no longer have its collision |
| `source_operations`, `invalidated_reserved_slot_is_reused` | `max_source_lag: 8760h`, because they read while capture is stopped | As strict. That is the former behavior, and `stopped_source_mixes_versions` covers the default |
| `idle_cluster_never_refills_backups` | The automatic refill is withdrawn | As strict. It requires that the location stays empty, that status names the command, and the original result after that |
| `cli_backfill_interrupt_finishes_backfill` | Its pipe has an end record | It did not require the refusal of a pipe without one. Now it does, and that the backfill stays open |
| `lib/harness.py`, for `slow_reads_fill_window` and `read_burst_unbounded_memory` | It took every field of a `ContextResultBatch` for a result, and now skips the new `is_overloaded` | As strict: it still counts every result |
| `k11_failed_fsync_replayed` | It also delays `pwrite64` if the log is open with `O_DIRECT`, because the write then fails and not the fsync | As strict. It finds the lost event in `a358601`, and passes in `1f8b8a7`. With direct I/O the node is still killed before it sees the failure, but no page remains to be replayed, so the retry is no duplicate. The first adaptation, by the author of direct I/O, always delayed `pwrite64`: on `1f8b8a7` its setup failed, so it could not have shown the bug. A tester (a model) found that and wrote the condition. Another read it, and found it as strict |
| `lost_snapshot_exits`, `delayed_open_fences_own_capture`, `search_path_function_runs_as_capture` | They passed unchanged, but would have passed without their trigger too | They now require it, and pass |

Of the other scripts, nine were read for a missing trigger, and the rest were judged only by their last line of output.
None lists several hosts for capture, so that refusal has only `TestListOfHostsIsRefusedWithoutAChange`.

## For format version 5

These changes are not in the patch. Another model compared them with the originals.

| Script | Change | Verdict |
|---|---|---|
| Those of Debezium | `_kafka.py` takes the connector's settings from `docs/capture-kafka.md`. `STALENESS_EXCEEDED` counts as a refusal. `debezium_table_swap` has lost its shortcut for a documented limit | As strict, but a capture that hangs passes too. Unchanged, they end in their setup, or pass because capture refuses the old settings |
| `debezium_texts_differ` (K1421) | None | It skips each type that the manual names, so it shows nothing about those |
| `resumed_load_overwrites_live_write` (K1352) | Its setup declares the group `billing` before the load | The same assertion |
| `previous_release_restores_increment_as_full_backup` (K1308) | Its setup waits for format version 5 | The same assertion |
| `delayed_open_fences_own_capture` | It deletes each round's stream. Its next round is a new capture of the same table, which K1328's fix refuses while the former one's stream exists | As strict: the deletion follows the round's verdict. It passes. With a new request id for each attempt and no `max_epoch`, all three rounds fail and the control passes |
| `postgres_engine_statement_timeout` | It starts `graph-1` and kills it, instead of never starting it. A new cluster now waits for every host of its file | As strict. It passes. If the engine keeps the role's `statement_timeout`, both the backup and the restore of `graph-1` fail |
| `replace_keeps_removed_document` (K1358) | None | It passes. It is the same bug as [K1151](bugs/bug-k1150-loads-and-replacements.md) |
