package kernel

import (
	"math/bits"
	"slices"
	"unsafe"
)

// The kernels combine bitmapStepWords words at a time, and list the bits of listedChunkWords. The assembly kernels
// repeat both.
const (
	bitmapStepWords  = 16
	listedChunkWords = 256
)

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

// AppendSetBits appends the index of each set bit of words, in no order. The kernels have no branch that depends on a
// single word, because the processor would mispredict one for almost every bit of a sparse bitmap.
func (s *Set) AppendSetBits(indexes []uint32, words []uint64) []uint32 {
	for first := 0; first < len(words); first += listedChunkWords {
		chunk := words[first:]
		if len(chunk) < listedChunkWords {
			return appendSetBitsInOrder(indexes, chunk, uint32(64*first))
		}
		// The assembly kernel stores a whole register behind the last index.
		indexes = slices.Grow(indexes, 64*listedChunkWords+16)
		count := s.listSetBits(&chunk[0], uint32(64*first), &indexes[:len(indexes)+1][len(indexes)])
		indexes = indexes[:len(indexes)+count]
	}
	return indexes
}

func appendSetBitsInOrder(indexes []uint32, words []uint64, firstIndex uint32) []uint32 {
	for position, word := range words {
		for ; word != 0; word &= word - 1 {
			indexes = append(indexes, firstIndex+uint32(64*position+bits.TrailingZeros64(word)))
		}
	}
	return indexes
}

func listSetBitsPortable(chunk *uint64, firstIndex uint32, indexes *uint32) (indexCount int) {
	results := unsafe.Slice(indexes, 64*listedChunkWords)
	var words [listedChunkWords]uint64
	var bases [listedChunkWords]uint32
	count := 0
	for position, word := range unsafe.Slice(chunk, listedChunkWords) {
		words[uint8(count)], bases[uint8(count)] = word, firstIndex+uint32(64*position)
		count += int((word | -word) >> 63)
	}
	// Each round takes the lowest bit of every word that still has one.
	for count > 0 {
		taken := results[indexCount:][:count]
		indexCount += count
		count = 0
		for position := range taken {
			word, base := words[uint8(position)], bases[uint8(position)]
			taken[position] = base + uint32(bits.TrailingZeros64(word))
			word &= word - 1
			words[uint8(count)], bases[uint8(count)] = word, base
			count += int((word | -word) >> 63)
		}
	}
	return indexCount
}
