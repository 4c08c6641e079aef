package keyword

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bilmora/genpin/internal/hashindex"
)

const (
	// SampleSize documents show every term that is common enough for its exact weight to matter.
	SampleSize = 100_000
	// maxWeightCount bounds the encoding of Statistics to 3 MiB.
	maxWeightCount = 1 << 18
	// maxWeight is the weight of a term in one of about 20 billion documents.
	maxWeight = 24

	headerBytes = 8
	entryBytes  = 12
)

// Statistics describe a corpus. They are immutable, and hold hashes of terms but no text.
// A nil value gives each term the weight 1, and assumes documents of 100 words.
type Statistics struct {
	averageLength float32
	// rareWeight is that of a term without an entry in weights.
	rareWeight float32
	weights    hashindex.Table[float32]
}

// DecodeStatistics reads the result of Counter.EncodeStatistics.
func DecodeStatistics(encoded []byte) (*Statistics, error) {
	if len(encoded) < headerBytes || (len(encoded)-headerBytes)%entryBytes != 0 {
		return nil, errors.New("keyword: the statistics are truncated")
	}
	s := &Statistics{averageLength: readFloat(encoded), rareWeight: readFloat(encoded[4:]), weights: hashindex.New[float32]()}
	for entry := range slices.Chunk(encoded[headerBytes:], entryBytes) {
		s.weights.Put(binary.LittleEndian.Uint64(entry), readFloat(entry[8:]))
	}
	return s, nil
}

func readFloat(encoded []byte) float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(encoded))
}

func appendFloat(encoded []byte, value float64) []byte {
	return binary.LittleEndian.AppendUint32(encoded, math.Float32bits(float32(value)))
}

// ComputeWeights returns what query needs of the statistics.
func (s *Statistics) ComputeWeights(query Terms) Weights {
	weights := Weights{AverageLength: 100, Terms: make([]float32, len(query))}
	for index, term := range query {
		weights.Terms[index] = 1
		if s == nil {
			continue
		}
		weight, exists := s.weights.Get(xxhash.Sum64String(term))
		if !exists {
			weight = s.rareWeight
		}
		weights.Terms[index] = weight
		weights.AverageLength = s.averageLength
	}
	return weights
}

// Counter derives Statistics from a uniform sample of a corpus. The zero value is ready for use.
type Counter struct {
	tokenizer     tokenizer
	documentCount uint32
	wordCount     int
	terms         map[uint64]termCount
}

type termCount struct {
	documentCount uint32
	// lastDocument is the number of the last document with the term, from 1.
	lastDocument uint32
}

// AddText adds the text of one document.
func (c *Counter) AddText(text []byte) {
	if c.terms == nil {
		c.terms = map[uint64]termCount{}
	}
	c.documentCount++
	c.wordCount += c.tokenizer.visitTerms(text, func(term []byte) {
		hash := xxhash.Sum64(term)
		if count := c.terms[hash]; count.lastDocument != c.documentCount {
			c.terms[hash] = termCount{count.documentCount + 1, c.documentCount}
		}
	})
}

// EncodeStatistics returns those of a corpus of corpusSize documents. A term that the sample has in fewer than two
// documents counts as in one, so nothing is kept of an identifier that only one document has.
func (c *Counter) EncodeStatistics(corpusSize uint64) []byte {
	sampleSize := float64(max(c.documentCount, 1))
	documentCount := max(float64(corpusSize), sampleSize)
	computeWeight := func(sampledCount uint32) float64 {
		frequency := float64(sampledCount) * documentCount / sampleSize
		return min(math.Log(1+(documentCount-frequency+0.5)/(frequency+0.5)), maxWeight)
	}
	hashes := slices.Sorted(maps.Keys(c.terms))
	minCount := uint32(2)
	for ; ; minCount *= 2 {
		hashes = slices.DeleteFunc(hashes, func(hash uint64) bool { return c.terms[hash].documentCount < minCount })
		if len(hashes) <= maxWeightCount {
			break
		}
	}
	encoded := appendFloat(nil, max(float64(c.wordCount)/sampleSize, 1))
	encoded = appendFloat(encoded, computeWeight(minCount/2))
	for _, hash := range hashes {
		encoded = binary.LittleEndian.AppendUint64(encoded, hash)
		encoded = appendFloat(encoded, computeWeight(c.terms[hash].documentCount))
	}
	return encoded
}
