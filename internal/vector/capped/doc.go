// Package capped is an approximate top-k vector search whose result is a pure function of the query, an encoded
// definition and the rows that qualify. The approximation is in the score, not in the search.
//
// # Ranking
//
// A definition has centroids. Each row has an entry, a 1-bit code of its residual, in the lists of up to four of them.
// The search returns the exact top k by
//
//	rankScore = min(score, max over the row's entries of min(codeCap, listCap))
//
// where codeCap is the entry's estimate of the score plus a margin, and listCap rises with the score of the list. Both
// margins rise with the effort of the query. The score is confined to a narrow interval around its int8 estimate, so
// that only the finalists need their float32 vectors.
//
// A filter is a bitmap of rows (filtered.go). With one, the rank score is also at most the cap of the row's sketch, a
// further 1-bit code that is found without a list (sketches.go).
//
// The score of a list is capped in the same way, because each centroid has an entry in the lists of up to three groups
// (route.go). So neither level is scanned whole.
//
// # Invariants
//
//   - Every term depends only on the query, the definition and that row. A search may therefore skip whatever is capped
//     below k other rows, in any order. Neither the order of insertion, nor rows that do not qualify, nor the plan, nor
//     the division of the rows among hosts can change a rank score, and k qualifying rows give k finalists.
//   - The arithmetic of a rank score is integer, or IEEE 754 in a fixed order, so it is the same on every processor.
//     A conversion around each product that feeds a sum keeps the compiler from fusing them.
//   - That arithmetic is part of the format of a definition. Replicas that run different releases must agree on it,
//     so a change needs a new formatVersion.
//
// The 1-bit code is RaBitQ (Gao and Long, 2024), and the choice of lists is SOAR (Sun et al., 2023).
// journal/approximate-index.md has the measurements.
package capped
