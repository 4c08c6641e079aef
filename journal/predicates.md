# Predicates

One message, `Predicate`, filters a hop's edges, a hop's nodes and documents. `internal/predicate` compiles it.

## Decisions

- **Order-preserving keys.** Text, numbers and times become byte strings that sort as the values do
  (`values/sort_key.go`). The walker and the vector index compare the same keys, so they cannot disagree. Numbers are
  exact at any precision, because capture stores a large `numeric` as a string.
- **The comparison names the type**, not the schema: graph properties have no schema, and JSON has no time type.
- **Two-valued logic.** A missing property fails every comparison, so `not` holds for it. SQL's third value would need
  a second bitmap for each operand; `exists` expresses the SQL meaning.
- **Bounded work.** At most 64 comparisons, so one pass over an item's properties sets a bit for each. The cost is
  linear in the item's size, not in size times comparisons. A rejected step counts as a hidden edge, so the existing
  page and collector limits bound a selective filter. Size is checked before anything is compiled.
- **Documents: bitmap first.** Each segment has sorted, pointer-free columns with 32 checkpoint bitmaps; a range is two
  binary searches and the difference of two checkpoints. Rejected: checking candidates after ranking (unbounded for a
  selective predicate), a postings map (one entry for each timestamp), columns built on the first query (a latency
  spike in a read), and buckets of key prefixes (skewed by real timestamps).
- **No `from_walk` in a hop filter.** It would make a page depend on the whole walk, which pagination avoids.
- **Reads echo `has_applied_*`** instead of depending on the format version. Protobuf ignores unknown fields, so an old
  gateway, host or adapter would return unfiltered results without an error. Only stored properties need the version.
- **Hop filters above 2 KiB stay on the gateway**, which reads the walk with lookups. Graph adapters need no change.

## Measurements

One search of 200,000 clustered 128-dimensional vectors, on a busy machine, one run each:

| Filter | Time |
|---|---|
| None | 51 µs |
| A set of labels | 23 µs |
| The same set, as a property | 27 µs |
| One time range | 63 µs |
| Model, language and a two-sided date range | 145 µs |

## Checks

- Property tests compare the matcher, the walker and the index with `predicatetest`, a naive evaluator that does not
  use the keys. `test/capture` compares the results with SQL.
- The audit (2,669 answers with predicates, 50 faults) and the benchmark's checker (21,710 reads, 30% with predicates)
  found no violation. Both reject planted errors.
- The HTTP test found that the direct JSON encoder had no case for a boolean field. It has one now.
