# Replacing a feature group, and loading files

**Problem.** Churn scores arrive as a nightly file. Customers who have left it must lose their score, and no read may see half of each night.
A staged transaction does that, but every other append waits while the stores apply it: about a minute for 40 million rows.

## Hiding the new rows

| Option | Verdict |
|---|---|
| Serve the group as of the backfill's begin generation until it ends | No new rows, but a live transaction that touches the group would be half visible, and the floor could not move for the whole load |
| A second group, and a rename in the schema | A partition's leader validates against a schema that may be old, so a write after the rename could go to the old group and be lost |
| The hosts translate subkeys | Right, because a host has the schema in log order. But each engine and adapter would need it, on reads and writes |
| A subkey for each load | Nothing must be emptied first. But the gateway learns a generation's schema only from the answer, so it could not name the subkey |
| **Two slots for each group, assigned by the feed** | Chosen. The feed already derives reverse edges from the cut's schema, and the archive stores its output, so no store changes. The gateway asks for both slots, and drops one when it has the schema |

A read of all groups, as in the benchmark, costs nothing more until a group has been replaced. A read that names groups has two point reads for each.

The old rows are deleted by the outbox's own backfill, which existed for reverse edges and now takes a function. Whether a slot still needs that is in the schema and not in the
backfill's record, because a restore keeps the schema and ends the backfills. Without that, the next load would have brought back the rows of an abandoned one.

A live write to the group during the load is replaced with the rest. Sending it to both slots would keep it, as an ordinary backfill does, but the group would not be the file.

Documents are not hidden: every search would have to skip them, and they would count in the index's statistics. `--replace` stages only the documents that differ, with capture's sweeper.

## The command

- **Three passes.** The first finds the columns' kinds (Parquet has them in its footer), the second converts every row and saves nothing, and the third saves. Inferring from a sample would
  fail a night's load at its last row, after the schema had the wrong type for good.
- **The digest of the second pass names the backfill,** so a repeated command resumes without a flag or a local file. Chunk n is batch n, so the backfill's next sequence number is the position.
- **Backfills, not a stream,** also without `--replace`: only they are paced by the history budget. A row that gives items in two stores is therefore not atomic.
- **An existing feature's type wins** over the inferred one. Otherwise a night with only whole scores, or an empty column, would be refused.

| Found in the files of real tools | Rule |
|---|---|
| pandas writes the integers of a column with a null as `3.0`, and its index as a column without a name | Whole floats give the same id; the column is ignored |
| Spark escapes a quote with a backslash | An error that names the row and Spark's option |
| A spreadsheet shortens a long id to `8.94902E+18` | An error. Two SIM cards would otherwise share an id |
| `#N/A` or `NaN` among numbers | An error. Inference would have made the feature a string for good |
| `1.200` in a file with semicolons was read as 1.2, and one `1,200` made its feature a string | Errors, found by loading a hundred variants of a sample |
| A Delta table's directory has the files of deleted rows | Refused |

`internal/tablefile/testdata/write_files.py` wrote the fixtures with pandas 3.1, DuckDB 2.0 and Spark 4.3. The spreadsheet cases were typed from the formats' descriptions, not saved by one.

## On a quiet machine

One run of `scripts/measure_data_flow.py` at `dd4d95b6`, with a million customers at the peak and 450,000 backfill events/s. It had no error and no violation.

| Phase | Seconds | MiB | p99 of the median second, ms | Of the worst | Slowest visibility, ms |
|---|--:|--:|--:|--:|--:|
| Before | 20 | | 4.8 | 11.6 | 48 |
| Export | 12.0 | 1,234 | 7.6 | 260 | 46 |
| Load of 40 million scores | 103.7 | 230 | 7.0 | 12.2 | 55 |
| After | 68 | | 5.3 | 13.4 | 134 |

The default rate stays at 200,000. It was chosen so that a backfill of edges keeps the read p99 within twice normal ([pacing](backfill-pacing.md)), and that case was not measured at a higher rate.
A limit in bytes might serve both. The export's worst second was not profiled.
