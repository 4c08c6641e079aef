# Leads that did not become bugs

- **A host with no shards never trims its log, so its disk fills.** Refuted. It writes no log, and trims within a second of its last shard's removal (`TestLogOfARemovedShardIsFreed`). If it stops in that second, the old log stays until its next shard loads (2 MiB, then 48 bytes, in a test).
- **A test of `internal/outbox` failed once under `-race` at high load.** Not identified, and no data race appeared. With under half a CPU and `-parallel 8`, three tests timed out: `TestNodeFailuresLoseAndRepeatNothing`, `TestSequencerLeaderThatIsCutFromItsCallersHandsOver` and `TestFollowerWithSmallDiskCatchesUpAfterTheTrim`. Waiting for the first test's streams together, not in turn, was tried and undone: it halved the workload, as an independent tester (a model) measured, and still timed out once. Two later failures of `TestArchiveOfAnUnknownTermIsKeptUntilItIsMovedAway` were K400 and a mistake in its setup.
- **More than 16 elections of the sequencer during a stall of publication give a wrong answer or prevent recovery.** Refuted on real processes, in 5 runs with 22 or 40 terms while the only feature replica was paused or down, two of them with a restart of the coordinators, the gateway and the graph replica. Each answer matched its generation, an earlier lease stayed readable, and reads were current within 2 s of the replica's return. Old disks were not combined with it: [K292](bugs/bug-K292-replica-serves-before-the-comparison.md) lists that limit.
- **A restored cluster cannot be restored before its first backups.** Refuted on real processes, with two chains of 6 restores, from a cluster with and one without backups, that deleted each source afterwards. The intermediate clusters were never started, ran without stores, took writes or were killed at their start. All 30 writes remained. See also `TestRestoredClusterCanBeLostBeforeItsFirstBackup`.
- **Two of the new features together lose data or answer wrongly.** Only [K1150 to K1155](bugs/bug-k1150-loads-and-replacements.md) were found. An independent tester (a model) compared reads, exports and restores of real processes with a model of the writes, in a dozen random runs of some minutes each. They mixed erasures, splits, moves, snapshots and interrupted `load --replace` with kills, wiped, old, corrupt and full disks, changes of members and engines, and an upgrade from `pebble`. The data sets had some ten thousand items, and the scripts were not kept.
- **A token exceeds its limits through some interface.** Refuted by a few calls each over HTTP, Python, MCP, `load`, `export` and `erase`, and by a revocation during open streams.
- **A [hit limit](divided-searches.md) changes an answer.** Refuted on 5 and 9 document hosts, with ties and with whole answers in one shard: 22,000 exact, approximate and hybrid searches equalled those without a limit.

## Not followed up

Testers (models) left these.

- A delayed `OpenStream` whose `max_epoch` is a deleted source's last epoch recreates that source, by reading. Its reads would fail with `SOURCE_LAGGING`.
- With two of five members down, one of them is removed and added again. Until it has joined, two nodes acknowledge writes, and old disks on both give `HISTORY_MISMATCH`. Status says that the group survives no failure.
- A gateway that outlives a rollback of the coordinators may name a higher term than their leader has (K1980).
- Pipelined chunks of sparse, very wide rows may hold the whole budget of an outbox node while their predecessor gets `OVERLOADED`.
- A new slot can inherit `catalog_xmin` from an active or physical one, so K1925 may remain there.
- A harmless `ALTER` and a `VACUUM FULL` between the same two heartbeats stop capture from Debezium, in 3 of 39 migrations (K1722).
- Seen once each: a paused gateway exited without a log line; PostgreSQL capture stalled for 25 s at a load average of 90; an increment did not restore its shard while the S3 mock flipped bits.
- Keyword queries may reach a store adapter that lacks that capability.
