// Package vector stores and searches versions of float32 vectors. A RecordStore owns the rows, and a Searcher answers
// top-k queries from what it derives from them. Index is the exact Searcher, which the rest of this comment describes.
//
// # Results
//
// The score of a row is kernel.Set.DotExact of the query and the row, divided
// for Cosine by the product of their norms (0 if that is 0), rounded once to
// float32 and clamped to the finite range. Rows are ordered by descending score,
// then by ascending id. A result depends on nothing else: not on the CPU, the
// batch, or the layout of the index.
//
// # Layout
//
// A row is one version of a document, visible at the generations
// [created, deleted). Its id, lifetime, payload and float32 vector live in a record,
// which never moves. Segments hold what is derived from them: int8 codes, label
// postings, property columns (property_columns.go), and the tables of a layout that training chose: clusters (pruning.go) for
// data with tight topics, and otherwise 4-bit tiles (basis.go). New rows go to small tail segments. A background goroutine merges
// those into the live segment (by way of a young segment), and
// moves deleted rows to superseded segments. All of these are immutable and sorted by
// cluster. A search reads only the superseded segments with a row that was deleted
// after its generation.
//
// # Invariants
//
//   - Only the record decides whether a row is visible. A segment's lifetime
//     summaries are supersets, so a delete that races with a merge is never lost.
//   - A row is skipped only if an upper bound of its score (see quantize.go,
//     basis.go and pruning.go) is below the exact score of k other rows.
//   - A row expires when the floor of its shard reaches its deletion, or the shard is closed. It is
//     then invisible at every generation, so a search checks its shards after reading.
//   - A merge drops only expired rows. Their records and payloads are reused
//     after every search that began before the merge has ended.
package vector
