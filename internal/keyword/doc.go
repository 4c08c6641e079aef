// Package keyword ranks versions of documents by BM25.
//
// # Results
//
// A text is split into terms (tokenizer.go). A Scorer has the distinct terms of a query, each with a weight from the
// corpus Statistics. Those are published like any definition, so a score depends on neither a host's share of the
// documents nor its history. The terms are added in one order, and the Rules are those of the generation.
// A search returns the exact top k of the documents with a term of the query, by descending score and
// then ascending id.
//
// # Layout
//
// An Index is a list of segments of up to 65,536 rows. A row is one version of a document, visible at the generations
// [created, deleted). A segment has one sorted posting list for each term, label and id. Rows are appended to the last
// segment. A background goroutine packs the full ones, and drops the rows that have expired (compaction.go).
//
// # Search
//
// Integer points, which bound the score, select the rows that are scored.
// A search adds the postings of the rare terms to a sum for each row. The frequent terms are only probed, in a bitmap,
// for the rows whose sums they can take to the k-th best score (MaxScore, by Turtle and Flood). Their bound is that of
// one occurrence at the row's length, because their few repetitions are added like a rare term. A frequent term is
// added too if those that are probed could make a hit alone (scan.go). See journal/keyword-search.md.
//
// A search scans a copy of a segment's state, so it never delays an insert by more than that copy. It counts its work, and
// lets its caller pause or end it (Query.Yield).
package keyword
