# Adapted reproductions, and a check of changed tests

By an independent tester (a model), who wrote neither the fixes nor the tests. "Main" is 61da92b; a358601 is the first release, run with its own clients.

None of the bugs showed on main. But **six scripts passed without their trigger**, and a seventh (K90) was too small to need the final fix.
All 14 adapted scripts also passed on cd8b791. Each result is from one run unless it says otherwise. The adapted scripts' controls were not run.

## Scripts that no longer passed

| Script | Why it no longer fitted | Change | Evidence of the trigger on main | Main | a358601 |
|---|---|---|---|---|---|
| `renamed_id_column_cannot_resume` (K115) | A running capture logs a stop and retries instead of exiting. `--accept-mapping-change` is gone | Takes the logged stop too, and passes the flag only if it exists. Also checks that no part of the transaction is visible, and that the next commit arrives | `capture has stopped`, `column "id" does not exist` | Passes | Fails: stops with the corrected mapping |
| `head_health_check_needs_token` (K129) | A new gateway answers reads just before it reports health, so `HEAD` got 503 | Waits up to 5 s for `GET /healthz`, then sends one `HEAD` | `GET` got 503 too, for 20 ms. `/v1/status` without a token gets 401 | Passes: 200 | Fails: 401 |
| `interrupted_backup_fills_location` (K101) | The location now also holds the archive, 40 MiB after the load, for which the sizing formula adds space. Backups failed before the fault in 2 of 3 runs | Twice the space during the load, and the original 3.5 × data once the archive is trimmed | The kill left an unverified backup and 15 to 18 MiB free; one attempt got `ENOSPC` | Passes, 3 of 3 | Fails: every attempt gets `ENOSPC` |
| `unreadable_checkpoint_stops_replica` (K100) | Checkpoints moved from `state/data` to `state/shard-0` | Finds either. Also reads the data with the sibling killed | One read got `EIO`; `discarding corrupt data`, then `restored data` from the peer | Passes | Fails: exits at 3 starts |
| `k11_failed_fsync_replayed` (K11) | The node opens its log again instead of exiting | Takes the logged failure too. Compares the whole value, and no longer passes without a receipt. `--restart` kills the node after the failure | `the disk has failed`, with `ENOSPC` from the loop device | Passes, also with `--restart` | Fails: the acknowledged event is lost |
| The same, `--kill-in-fsync` | After `ENOSPC` main discards the unsynced record (K96), so the case above does not need K11's copy of the segment | Kills the node before the failed fsync returns | `fdatasync` returned `ENOSPC`, and the retry was a `duplicate`, so the record was replayed | Passes in 2 runs. In 2 more no fsync failed, which the script reports as a failed setup | Fails, 2 of 2: the event is lost |
| `follower_fills_disk` (K96) | A new cluster waits for `backup_url`, which the script broke before the start | Remounts the location read-only after the start. Random events | `DISK_FULL` with 28 MiB free on both followers and 328 MiB on the leader | Passes: no exit, appends resume | Fails: both followers exit at every start |

## Scripts that passed

| Script | Did it still fit? | Change | Evidence of the trigger on main | Main | a358601 |
|---|---|---|---|---|---|
| `python_refused_append_displaces_next` (K45) | **Vacuous.** Direct streams ignore `grpc_proxy`, so nothing was delayed, and the epoch stayed 1 | The script wraps `socket.create_connection` to send them through its proxy. The client's code is unchanged | In 5 of 5 rounds the proxy held the refused transaction, and the producer began epoch 2 | Passes | Fails: the refused append is applied, and the next is lost |
| `python_forked_producer_loses_appends` (K47) | Yes. No append is acknowledged, but the refusal is the fix | None | `was opened before this process was forked` | Passes | Fails: an acknowledged append is lost |
| `python_signal_displaces_next_append` (K47) | **Vacuous.** The handler raises only in a function that no longer has the response: 0 of 40 processes were interrupted | Raises in `_send_request` too. If the producer demands a repetition, repeats the append instead of passing | 14 of 40 interrupted | Passes: none lost | Fails: 26 of 26 lost |
| `large_generation_never_crosses_slow_link` (K88) | **Vacuous.** Compression left under 1 MB | Random text; requires the traffic | 30 MB in 8.4 s, above the former limit of 6.4 s | Passes | Fails after 364 MB |
| `go_producer_livelocks_on_slow_link` (K89) | **Vacuous.** The same | The same. Any error fails | 16 MiB at 1 MiB/s, sent once | Passes | Fails after 76 MiB |
| `large_commit_on_slow_link` (K89) | **Vacuous.** The same | The same. An exit of capture fails | 25 MB in 13 s | Passes | Fails after 203 MB |
| `python_slow_append_never_completes` (K89) | **Vacuous.** It bypassed the proxy as in K45, and took 0.2 s | As for K45, with random text. Requires over 2 s | 2.9 s | Passes | Fails: 4 timeouts |
| `slow_s3_backup_never_completes` (K90) | The trigger happened (39 s). But by K90's journal page, an earlier change had already fixed shards of up to three parts | 70 MiB instead of 14, and 300 s instead of 110 | 98 s, with 41 s for each part | Passes: no failed attempt | Fails: 9 failed attempts, `no progress for 30s` |
| `unreadable_sector_stops_member` (K100) | It took the status for recovery, and did not check the injection | Requires an injected error, and an append with another member killed | 3 reads got `EIO`; `copying it from a peer` | Passes | Fails: exits at 3 starts |
| `damaged_identity_stops_node` (K100) | Yes | None | All 510 bytes of `identity` are zeroed; `identity.copy` is not | Passes | Fails: exits |
| `corrected_row_stops_replay` (K115) | Yes | None | The first capture must exit, and the corrected value must be read | Passes | Fails: stops at the superseded NaN |
| `unmapped_bytes_stop_capture` (K115) | Yes. It would also pass if capture refused the database, which it did not | None | The update with the Latin-1 byte is visible | Passes | Fails: SQLSTATE 22021 |

## Changed tests

Checked by reading, except where a run is named. The last seven rows are the changes from bbb1c4a to 53b957e.

| Change | As strict as before? | Reasons |
|---|---|---|
| 2c2f48f: `tolerate-shards` accepts a `STALENESS_EXCEEDED` without a shard beside a scenario that locks `coordinator` | **Slightly weaker** | The reason is sound, and only `random` overlaps scenarios. But the tolerance follows from the plan, not from an observed failover, and lasts for the rest of the round. It also applies beside `corrupt-one-file-coordinator`, which may hit a follower. In such a round, a lagging shard that the error fails to name goes unnoticed. `slow-store` and `shard-outage` still check that on their own |
| 65dcfaf: an empty archive in `TestOldPartitionAcknowledgesNoCoveredOffset` | Yes | No assertion changed, and the archive can no longer supply the expected halt. Passed 5 of 5 runs. It fails if `startTerm` or `syncHead` skips the head check, or if `startTerm` skips `checkSet`. Its case "old head accepted true" passed under all three mutations |
| The read timeout is 5 s instead of 1 minute | Stricter | |
| The whole load below 10 CPUs | Stricter | |
| `smallMachineBug: "K203"` on `overload` | **Weaker below 10 CPUs** | Read errors of **every** reason and number, in all three scenarios, are only logged. Before, they failed the test. K203 explains only timeouts with 2,000 clients; `INTERNAL` with 2 clients would pass too. It should accept only K203's reasons in `clients-2000`. Answers are still checked. K34's table does not list this as an easing |
| `.ci/run` runs `test/faults` with `-race` | Stricter | An added step, so its lighter load, 50 s timeout and 10 s staleness bound replace nothing. Not run in this check |
| `copy-disk`, `restore-disk` and `erase-disk` include PostgreSQL schemas; `disk_test.go` | Stricter | Six more scenarios can use such replicas. `executeForEachTable` succeeds if its pattern matches no table; it should return an error |
| `lost-data.yaml` | New | Passed. The `shard-` scenarios require a restore from a backup, which proves the damage. The `replica-` scenarios would also pass without damage |
| `no-data-files.yaml` has `corrupt-disk` for `erase-disk` | Yes | Passed. The scenario is still skipped, and the test still requires that |

## Also seen

The Python client of the first release used the proxy in `grpc_proxy`. Main's connects directly, and neither the changelog nor `docs/python.md` says so.
A network in which only the proxy reaches the cluster was not tried.

After this check, K203's expected failure was narrowed to its reasons in `clients-2000`, and `executeForEachTable` fails without a table.

## The second adaptation

The first copies were lost, so another independent tester (a model) adapted the scripts again. [adapted-reproductions.patch](adapted-reproductions.patch) is the difference from the originals.
On 42a95f5, 147 of 148 scripts passed: A 54 of 54, B 78 of 79, C 14 of 14, D 1 of 1. The failure is K25.

Each of the 16 adapted scripts fails on a358601 and reports a failed setup without its trigger. Fifteen controls were run, and passed. Two scripts were found vacuous only now:
`log_repair_fills_disk`, whose log had been trimmed already, and `truncate_trigger_misses_rows`, which returned at once because the documents no longer have the trigger.
The other 132 were only skimmed for missing triggers.

A lead: with a 40 MiB backup every second, a location of 7 × data got `ENOSPC` while it held 80 MiB of files, probably because `internal/reclaim` frees deleted backups more slowly than that.
