package keyword

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

const (
	// saturation and lengthInfluence are BM25's k1 and b.
	saturation      = 1.2
	lengthInfluence = 0.75
	// pointsPerScore keeps the sum of limits.MaxQueryTerms terms of maxWeight exact in a float32. A query of lower
	// weights has more under CurrentRules.
	pointsPerScore = 1024
	// maxPointError bounds by how much rounding makes the points of one term fall short of its score.
	maxPointError = 2
	// minScaledWeight is below the weight of a term in each of 100 billion documents.
	minScaledWeight = 1e-12
	// maxOccurrenceCount is the count from which further occurrences of a term in a document are ignored.
	maxOccurrenceCount = math.MaxUint8
	// exactLengthCount is the number of words from which a length is rounded down to 5 significant bits.
	exactLengthCount = 64
)

// Terms are the distinct terms of a query, in ascending order.
type Terms []string

// ParseQuery returns the terms of text. An error names field.
func (r Rules) ParseQuery(field, text string) (Terms, *apierror.Error) {
	if len(text) > limits.MaxQueryTextBytes {
		return nil, apierror.NewLimitExceeded(field, len(text), limits.MaxQueryTextBytes, "bytes")
	}
	var terms Terms
	(&tokenizer{rules: r}).visitTerms([]byte(text), func(term []byte) { terms = append(terms, string(term)) })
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

// shareBits is the number of fractional bits of a share.
const shareBits = 16

// shareTables has the share of its maxPoints that a term adds to a row, for one average length. They are indexed by
// posting.getShareIndex, and do not decrease with the count or increase with the length.
type shareTables struct {
	averageLength float32
	// repeats is whole minus its value for a count of 1.
	whole, repeats [1 << 16]uint16
}

// recentShareTables has room for the statistics of several definitions and clusters.
var recentShareTables [8]atomic.Pointer[shareTables]

func obtainShareTables(averageLength float32) *shareTables {
	for index := range recentShareTables {
		if tables := recentShareTables[index].Load(); tables != nil && tables.averageLength == averageLength {
			return tables
		}
	}
	tables := &shareTables{averageLength: averageLength}
	for length := range math.MaxUint8 + 1 {
		for count := 1; count <= maxOccurrenceCount; count++ {
			index := newPosting(0, uint8(count), lengthCode(length)).getShareIndex()
			tables.whole[index] = computeShare(averageLength, uint8(count), lengthCode(length))
			tables.repeats[index] = tables.whole[index] - tables.getSingleShare(lengthCode(length))
		}
	}
	recentShareTables[rand.IntN(len(recentShareTables))].Store(tables)
	return tables
}

func (t *shareTables) getSingleShare(length lengthCode) uint16 {
	return t.whole[newPosting(0, 1, length).getShareIndex()]
}

func computeShare(averageLength float32, count uint8, length lengthCode) uint16 {
	slope := saturation * lengthInfluence / averageLength
	// The conversion prevents a fused multiply-add, whose result would depend on the processor.
	halfCount := float32(slope*float32(length.getWordCount())) + saturation*(1-lengthInfluence)
	return uint16((1 << shareBits) * float32(count) / (float32(count) + halfCount))
}

// computePoints returns what a term adds, which is at least 1.
func computePoints(maxPoints uint32, share uint16) uint32 {
	return 1 + maxPoints*uint32(share)>>shareBits
}

// Scorer computes the scores of one query. It is immutable.
//
// A search finds its candidates by integer points. Under Format4Rules those are the score, too.
type Scorer struct {
	rules   Rules
	terms   Terms
	weights []float32
	// scale is the number of points of a score of 1.
	scale float32
	// maxPoints has what each term adds as its count approaches infinity. It is below 1<<16.
	maxPoints     []uint32
	averageLength float32
}

// NewScorer returns an error unless weights can be those of terms.
func (r Rules) NewScorer(terms Terms, weights Weights) (*Scorer, error) {
	isInvalid := func(weight float32) bool { return !(weight >= 0 && weight <= maxWeight) }
	if len(weights.Terms) != len(terms) || slices.ContainsFunc(weights.Terms, isInvalid) || !(weights.AverageLength >= 1) {
		return nil, fmt.Errorf("keyword: the weights %v are not those of %d terms", weights, len(terms))
	}
	s := &Scorer{
		rules: r, terms: terms, weights: weights.Terms, scale: pointsPerScore,
		maxPoints: make([]uint32, len(terms)), averageLength: weights.AverageLength,
	}
	if r == CurrentRules && len(terms) > 0 {
		s.scale = pointsPerScore * maxWeight / max(slices.Max(weights.Terms), minScaledWeight)
	}
	for index, weight := range weights.Terms {
		s.maxPoints[index] = uint32(weight * ((saturation + 1) * s.scale))
	}
	return s, nil
}

// computeThreshold returns a number of points below which a row has less than score.
func (s *Scorer) computeThreshold(score float32) uint32 {
	points := int(float64(score) * float64(s.scale))
	if s.rules == CurrentRules {
		points -= maxPointError * len(s.terms)
	}
	return uint32(max(points, 1))
}

// ComputeScore returns the score that a search gives a document with text. It is 0 if that has no term of the query.
func (s *Scorer) ComputeScore(text []byte) float32 {
	counts := make([]uint8, len(s.terms))
	wordCount := (&tokenizer{rules: s.rules}).visitTerms(text, func(term []byte) {
		if index, exists := slices.BinarySearch(s.terms, string(term)); exists && counts[index] < maxOccurrenceCount {
			counts[index]++
		}
	})
	return s.scoreCounts(counts, wordCount)
}

// scoreCounts returns the score of a document of wordCount words. counts is indexed like s.terms.
func (s *Scorer) scoreCounts(counts []uint8, wordCount int) float32 {
	if s.rules == Format4Rules {
		var points uint32
		for index, count := range counts {
			if count > 0 {
				points += computePoints(s.maxPoints[index], computeShare(s.averageLength, count, encodeLength(wordCount)))
			}
		}
		return float32(points) / pointsPerScore
	}
	// No product is a summand, so no fused multiply-add makes the result depend on the processor.
	halfCount := saturation*(1-lengthInfluence) + saturation*lengthInfluence*float64(wordCount)/float64(s.averageLength)
	var sum float64
	for index, count := range counts {
		if count > 0 {
			sum += float64(s.weights[index]) * float64(count) / (float64(count) + halfCount)
		}
	}
	return float32((saturation + 1) * sum)
}
