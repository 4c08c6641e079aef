package keyword

import (
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

const (
	// saturation and lengthInfluence are BM25's k1 and b.
	saturation      = 1.2
	lengthInfluence = 0.75
	// pointsPerScore keeps the sum of limits.MaxQueryTerms terms of maxWeight exact in a float32.
	pointsPerScore = 1024
	// maxOccurrenceCount is the count from which further occurrences of a term in a document are ignored.
	maxOccurrenceCount = math.MaxUint8
	// exactLengthCount is the number of words from which a length is rounded down to 5 significant bits.
	exactLengthCount = 64
)

// Terms are the distinct terms of a query, in ascending order.
type Terms []string

// ParseQuery returns the terms of text. An error names field.
func ParseQuery(field, text string) (Terms, *apierror.Error) {
	if len(text) > limits.MaxQueryTextBytes {
		return nil, apierror.NewLimitExceeded(field, len(text), limits.MaxQueryTextBytes, "bytes")
	}
	var terms Terms
	new(tokenizer).visitTerms([]byte(text), func(term []byte) { terms = append(terms, string(term)) })
	slices.Sort(terms)
	terms = slices.Compact(terms)
	if len(terms) > limits.MaxQueryTerms {
		return nil, apierror.NewLimitExceeded(field, len(terms), limits.MaxQueryTerms, "distinct terms")
	}
	return terms, nil
}

// Weights are the corpus statistics for one query.
type Weights struct {
	// AverageLength is in words.
	AverageLength float32
	// Terms has the inverse document frequency of each of the query's Terms.
	Terms []float32
}

// lengthCode stands for the number of words of a document.
type lengthCode uint8

func encodeLength(wordCount int) lengthCode {
	if wordCount < exactLengthCount {
		return lengthCode(wordCount)
	}
	shift := bits.Len(uint(wordCount)) - 5
	return lengthCode(min(exactLengthCount+(shift-3)*16+wordCount>>shift, math.MaxUint8))
}

func (c lengthCode) getWordCount() int {
	if c < exactLengthCount {
		return int(c)
	}
	return (16 + int(c)%16) << (int(c)/16 - 2)
}

// Scorer computes the scores of one query. It is immutable.
type Scorer struct {
	terms Terms
	// maxPoints has what each term adds as its count approaches infinity.
	maxPoints []float32
	// halfCounts has, for each length, the count at which a term adds half of its maxPoints.
	halfCounts [math.MaxUint8 + 1]float32
}

// NewScorer returns an error unless weights can be those of terms.
func NewScorer(terms Terms, weights Weights) (*Scorer, error) {
	isInvalid := func(weight float32) bool { return !(weight >= 0 && weight <= maxWeight) }
	if len(weights.Terms) != len(terms) || slices.ContainsFunc(weights.Terms, isInvalid) || !(weights.AverageLength >= 1) {
		return nil, fmt.Errorf("keyword: the weights %v are not those of %d terms", weights, len(terms))
	}
	s := &Scorer{terms: terms, maxPoints: make([]float32, len(terms))}
	for index, weight := range weights.Terms {
		s.maxPoints[index] = weight * ((saturation + 1) * pointsPerScore)
	}
	slope := saturation * lengthInfluence / weights.AverageLength
	for code := range s.halfCounts {
		// The conversion prevents a fused multiply-add, whose result would depend on the processor.
		s.halfCounts[code] = float32(slope*float32(lengthCode(code).getWordCount())) + saturation*(1-lengthInfluence)
	}
	return s, nil
}

// computePoints returns what count occurrences of a term add, which is at least 1.
func (s *Scorer) computePoints(maxPoints float32, count uint8, length lengthCode) uint32 {
	return 1 + uint32(maxPoints*float32(count)/(float32(count)+s.halfCounts[length]))
}

func convertPoints(points uint32) float32 { return float32(points) / pointsPerScore }

// ComputeScore returns the score that a search gives a document with text. It is 0 if that has no term of the query.
func (s *Scorer) ComputeScore(text []byte) float32 {
	counts := make([]int, len(s.terms))
	wordCount := new(tokenizer).visitTerms(text, func(term []byte) {
		if index, exists := slices.BinarySearch(s.terms, string(term)); exists {
			counts[index]++
		}
	})
	var points uint32
	for index, count := range counts {
		if count > 0 {
			points += s.computePoints(s.maxPoints[index], uint8(min(count, maxOccurrenceCount)), encodeLength(wordCount))
		}
	}
	return convertPoints(points)
}
