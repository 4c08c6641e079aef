# K1351, K1352, K1414, K1725: `load` undid live writes, and blocked its store

**Found** by testers (models) on real processes.

**How they showed.**

- K1351: a cancellation or an erasure that was written while the command checked its input was undone. That took 3 s for 2 million rows.
- K1352: a load of two stores was killed between its two ends. Its repetition resumed one backfill and began the other again, which reverted a live write in one store.
- K1414: 1,000 rows of 700 properties made a chunk of 40 MB. The load failed, advised a repetition, and left its backfill open.

**Causes.** The digest of the rows named the backfills, so they began after two passes over the input. Each store numbered its backfills by itself. A chunk was a batch, which counts only the cells.

**Fix.** The name has only what is known before the first read: the mapping, and the files' base names and sizes. Directories and modification times were rejected, because a job that downloads its file again would not resume.
The digest moved to the resume position. An empty first chunk claims the backfill for it, so a load of other rows with the same name waits.
One backfill is the primary. It begins first and ends last, the others are named after it, and its last chunk says that all stores are staged.
Chunks end at 4 MiB, and the position counts events. A failed check and a permanent error cancel the backfills. An interruption no longer aborts their end.
The command also waits for the publication, for at most `--timeout`.

The first version had only the sizes. A tester (a model) then showed that two parts of equal size shared a backfill, and the one with a bad row cancelled it for both (K1725).
With equal base names too, the other load now begins new backfills with the marker of its start, which K1630 added, and so keeps the live writes (`TestLoadOutlastsAnotherOfTheSameNameAndSize`).
It cannot tell that from an operator's cancellation during its check, and goes on after one too. Below format version 5 it still fails.

**Cost.** The store's one backfill is taken during the check too, and stays taken for an hour if the command is killed then and not repeated. A refused `--replace` of a group adds 25 bytes to the schema, and a sweep.

Writes were still recorded only once a backfill was open: see [K1630](bug-k1630-waiting-load-undoes-live-writes.md).

A replacement takes effect at its end, so it replaces the live writes before that. A replacement of documents can keep one that another producer writes meanwhile:
a second listing would only shorten that interval, because a commit has no precondition.

**Tests.** `test/simulation/load_backfills_test.go`. The script of K1352 wrote to the loaded group as soon as both backfills were open, which is now before the group exists. Its copy adds the group first.
