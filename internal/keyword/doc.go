// Package keyword ranks versions of documents by BM25.
//
// # Results
//
// A text is split into terms (tokenizer.go). A Scorer has the distinct terms of a query, each with a weight from the
// corpus Statistics. Those are published like any definition, so a score depends on neither a host's share of the
// documents nor its history. Each term of a document adds an integer to its score, so the order of additions has no
// effect either. A search returns the exact top k of the documents with a term of the query, by descending score and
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
// The terms of a query are ordered by the most that each can add in a segment. Those that together stay below the k-th
// best score cannot make a hit alone, so their lists are only probed for the rows of the others (MaxScore, by Turtle
// and Flood). See journal/keyword-search.md.
package keyword
