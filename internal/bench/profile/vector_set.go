package profile

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/bilmora/genpin/internal/limits"
)

// VectorSet holds the unit vectors of a real set: first those of the documents, then those of the queries.
type VectorSet struct {
	Dimension     int
	DocumentCount int
	QueryCount    int
	Values        []float32
}

// String describes the set without its values.
func (s *VectorSet) String() string {
	return fmt.Sprintf("%d documents and %d queries of dimension %d", s.DocumentCount, s.QueryCount, s.Dimension)
}

// loadVectorSet reads prefix-base.fvecs and prefix-query.fvecs.
func loadVectorSet(prefix string) (*VectorSet, error) {
	set := &VectorSet{}
	var err error
	set.DocumentCount, err = set.appendFile(prefix + "-base.fvecs")
	if err != nil {
		return nil, err
	}
	set.QueryCount, err = set.appendFile(prefix + "-query.fvecs")
	return set, err
}

// appendFile appends the vectors of a file in which each is a little-endian int32 dimension and that many float32 values.
func (s *VectorSet) appendFile(path string) (vectorCount int, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	if len(content) < 4 {
		return 0, fmt.Errorf("%s has %d bytes: expected at least one vector", path, len(content))
	}
	if s.Dimension == 0 {
		s.Dimension = int(binary.LittleEndian.Uint32(content))
	}
	if err := checkRange("the dimension of "+path, s.Dimension, 2, limits.MaxVectorDimension); err != nil {
		return 0, err
	}
	recordBytes := 4 + 4*s.Dimension
	s.Values = slices.Grow(s.Values, len(content)/4)
	for ; len(content) > 0; content = content[recordBytes:] {
		if len(content) < recordBytes || int(binary.LittleEndian.Uint32(content)) != s.Dimension {
			return 0, fmt.Errorf("%s: vector %d is truncated or does not have dimension %d", path, vectorCount, s.Dimension)
		}
		if norm := s.appendUnitVector(content[4:recordBytes]); !(norm > 0) || math.IsInf(norm, 0) {
			return 0, fmt.Errorf("%s: vector %d has norm %v: expected a positive, finite one", path, vectorCount, norm)
		}
		vectorCount++
	}
	return vectorCount, nil
}

func (s *VectorSet) appendUnitVector(encoded []byte) (norm float64) {
	start := len(s.Values)
	for ; len(encoded) > 0; encoded = encoded[4:] {
		value := math.Float32frombits(binary.LittleEndian.Uint32(encoded))
		s.Values = append(s.Values, value)
		norm += float64(value) * float64(value)
	}
	norm = math.Sqrt(norm)
	for i := start; i < len(s.Values); i++ {
		s.Values[i] = float32(float64(s.Values[i]) / norm)
	}
	return norm
}
