# K1660, K1661, K1663: holes in the fixes of tokens and of repeated calls

**Found by** a model that tried to break those fixes on real processes. No release had K1660 or K1661.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K1660 | A limited token staged a chunk in an operator's backfill, and displaced the operator's own | A caller with only a certificate recorded no owner | It records `(certificate)` | `TestLimitedTokenCannotUseTheBackfillOfACertificate` |
| K1661 | While publication stalled, a second recall over HTTP got 200 and was dropped | The manual let callers take `base_generation` from the published schema, which lacked their first change | The manual names the source that the clients use, an empty `ExtendSchema` | None: only the text changed, and the tester's script, which follows the old text, still fails |
| K1663 | With `events_per_second`, a hedged `erase` of the released Python client deleted a later write | The attempt waited for its rate before it got its marker | It gets the marker first | `TestErasureThatWaitsForItsRateDeletesNoLaterWrite` |

For K1661, an error instead of the silent success was not built. The clients would have to take it for success, because a repetition of their own call meets it too.
A backfill that began before format version 5 has no owner, so any token whose `streams` fit can use it, as before.
