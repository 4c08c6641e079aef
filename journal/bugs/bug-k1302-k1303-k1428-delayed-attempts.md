# K1302, K1303, K1428: a delayed attempt undid a later call

Independent testers (models) found these on real processes.

| Bug | How it showed |
|---|---|
| K1302 | `erase` returned, a write was acknowledged, and a second erasure deleted it. It took a scan of over 1 s, a paused coordinator, a slow link, or one crash of an outbox leader |
| K1303 | `set_recall(0.5)` and then `set_recall(1)` returned, and a paused gateway then restored 0.5 |
| K1428 | A delayed `snapshot delete` ended the next snapshot of that name, and a delayed `shards move` undid a drain |

**Cause.** The clients and the gateway repeated these requests, which had no id or version. `CreateSnapshot` and `ExtendSchema` with a recall had the same fault.

**Fix and cost.** See [fenced-calls.md](../fenced-calls.md). Go's `Erase` now also wraps `ErrOutcomeUnknown`.

**Tests.** `test/retries` has a case for each mutating method of the public services, and fails if a method lacks one. Its cases for `Erase`, recalls, snapshots and moves fail
without the fix. Also `TestErasureIsAppliedOnceOnAnyNodeAndAfterARestart`, `TestAttemptOfAForgottenErasureIsRefused`, `TestDeletionIsFencedAfterARestoreOfTheEmptyList`,
`test_fences.py` and `test_erasure_is_repeated_only_if_the_outbox_fences_it`.
