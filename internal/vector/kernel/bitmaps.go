package kernel

import "unsafe"

// bitmapStepWords is the number of words that the kernels combine at a time. The assembly kernel repeats it.
const bitmapStepWords = 16

// ClauseEnd says what follows a BitmapTerm. The assembly kernel depends on its values.
type ClauseEnd int64

// The values of ClauseEnd.
const (
	ContinueClause   ClauseEnd = 1
	EndClause        ClauseEnd = 0
	EndNegatedClause ClauseEnd = -1
)

// BitmapTerm is one bitmap of a clause, which is the union of consecutive terms or its complement. The assembly kernel
// depends on its layout.
type BitmapTerm struct {
	Words []uint64
	End   ClauseEnd
}

// IntersectClauses sets result to the intersection of the clauses of terms, the last of which ends one. Every term is
// as long as result, and may be result itself. It reads all terms in one pass, so that their cache misses overlap.
func (s *Set) IntersectClauses(result []uint64, terms []BitmapTerm) {
	for _, term := range terms {
		if len(term.Words) != len(result) {
			panic("kernel: the bitmaps of IntersectClauses differ in length")
		}
	}
	wholeCount := len(result) / bitmapStepWords * bitmapStepWords
	if wholeCount > 0 {
		s.intersectClauses(&result[0], wholeCount, (*byte)(unsafe.Pointer(&terms[0])), len(terms))
	}
	intersectWords(result, wholeCount, terms)
}

func intersectClausesPortable(result *uint64, wordCount int, terms *byte, termCount int) {
	intersectWords(unsafe.Slice(result, wordCount), 0, unsafe.Slice((*BitmapTerm)(unsafe.Pointer(terms)), termCount))
}

// intersectWords is IntersectClauses for the words from first on.
func intersectWords(result []uint64, first int, terms []BitmapTerm) {
	for index := first; index < len(result); index++ {
		intersection, union := ^uint64(0), uint64(0)
		for _, term := range terms {
			union |= term.Words[index]
			if term.End != ContinueClause {
				intersection &= union ^ uint64(term.End)
				union = 0
			}
		}
		result[index] = intersection
	}
}
