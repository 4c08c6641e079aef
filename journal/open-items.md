# Caveats that a review collected, and what became of them

A reviewer (a model) read the journal and the manual of `d64f3d93`, and listed the caveats that were in neither's known issues. Those that became bugs have their entries in `bugs/`.
These are the others. Each was examined by reading, and none was reproduced again, unless its row says so.

## No change can remove them

| Caveat | Why |
|---|---|
| A lost outbox set loses its last 2 s, and a restore drops what the other sets acknowledged later | Those writes exist nowhere. Only acknowledging after the archive would keep them, at seconds for each append |
| Capture's endpoint may lead to another primary than the application's | Both primaries give capture [the same answers](capture-endpoint.md). Only the application knows where it writes |
| A machine that resumes from a memory snapshot trusts its old clock | A process cannot measure the time for which it did not exist |
| Old disks in the upgrade to format version 4 (K720, K760) | A node of `1f8b8a7` that leads cannot be taught the check |
| A backlog above twice `history_budget` catches up slowly (K82) | [A proof](bugs/bug-K82-backlog-of-a-stall.md) |
| A named snapshot fails when its history outgrows the budget | The alternative is to stop publication. The `disk` engine has the larger budget |
| The erasure deadline counts only while the outbox runs | Nothing can be erased meanwhile, and that outage has its own alert |

## A change is possible, and was not made

| Caveat | What a fix needs | Why not |
|---|---|---|
| `load --replace` of documents can keep one that another producer writes meanwhile | A commit that fails if a range of ids has changed, or that deletes a range | Both are new operations of the log and of every store. Listing again before the commit only shortens the window, and afterwards needs a second generation. The result is that of the other write following the load, unless its transaction also has a document that the load changes |
| A replica on `disk` that writes no backups finds a damaged cold block only when it reads it | A background scrub | The damage gives no wrong answer, the sibling serves the read, and the backup writer reads the whole shard every hour. A scrub would take reads from a disk that is the limit |
| Above 64 KiB of streams, one damaged archive segment can end a restore early | The table in every segment, [which was the bug K330](bugs/bug-K330-segments-repeat-all-checkpoints.md) | It needs a lost cluster and a damaged location together |
| A restore of a shard that waits over 30 s for disk space starts again | A transfer that survives the pause | It needs a disk near the documented minimum. The round that it waited for has then ended, so the next attempt has its space |
| A host exits on `EIO` in a write | Reopening its files, as the outbox does | The process manager's restart does the same, with less code |
| Nothing measures the recall during a training | Exact search meanwhile | That is hundreds of times the CPU at the worst moment |
| `genpin replay` cannot replay a later page | The earlier pages' requests in each line | It is a new feature |
| A Python append behind a proxy below 2 KiB/s (K254) | See [the attempts](bugs/bug-K254-hidden-upload-is-repeated.md) | |

## Promises that had been narrowed

| Narrowing | Now |
|---|---|
| A returning set could overwrite a later write | Restored, K1322 |
| Writes outside a write set did not count | Restored, K1329 |
| Teams that share `load-*` could end each other's loads | Restored, K1315 |
| A load returned before its rows were published | It waits for them |
| The known issues were said to concern only P10 | The sentence is corrected |
| A backfill of vectors had to use only answers from its begin generation on | The manual's loop ends when no vector is missing. A chunk from an older answer has an older text, so its vector counts as missing, and the next round replaces it |
| `--replace` makes documents exactly the files | Still narrowed; see above |
