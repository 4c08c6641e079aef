package capped

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

const (
	formatVersion = 1
	// A reference norm is kept between these, so that no score overflows or loses precision in float32.
	minScoreScale = 1e-20
	maxScoreScale = 1e20
	// maxRowWeight bounds the ratio of a row's norm to the reference norm, for the same reason.
	maxRowWeight = 1e6
)

// ErrInvalidDefinition is wrapped by the errors that describe a malformed or unsuitable definition.
var ErrInvalidDefinition = errors.New("invalid index definition")

// Space describes the vectors of an index.
type Space struct {
	Dimension int
	// UsesNorms selects the inner product instead of the cosine.
	UsesNorms bool
	// Kernels never changes a result.
	Kernels *kernel.Set
}

// getWidth returns the length of a vector after padding.
func (s Space) getWidth() int { return kernel.Stride(s.Dimension) }

// definitionHeader begins an encoded definition. The codes of the centroids, the groups and the directions follow it.
type definitionHeader struct {
	FormatVersion, Dimension uint32
	ListCount, GroupCount    uint32
	// DirectionCount is a multiple of 64. If it is 0, an entry has a sign for every element.
	DirectionCount uint32
	// ReferenceNorm is the norm of a row of weight 1. It is 0 for the cosine, where every row has that weight.
	ReferenceNorm float64
	// SkipsVectors makes the int8 estimate the score, so that a search reads no float32 vector.
	SkipsVectors bool
}

// definition is everything that a rank score depends on besides the query and the row.
type definition struct {
	definitionHeader
	centroids, groups, directions codeMatrix
}

func (d *definition) encode() ([]byte, error) {
	encoded, err := binary.Append(nil, binary.LittleEndian, d.definitionHeader)
	return slices.Concat(encoded, d.centroids.getBytes(), d.groups.getBytes(), d.directions.getBytes()), err
}

// decodeDefinition returns a definition whose matrices alias encoded.
func decodeDefinition(space Space, encoded []byte) (definition, error) {
	var d definition
	headerBytes, err := binary.Decode(encoded, binary.LittleEndian, &d.definitionHeader)
	if err != nil {
		return d, fmt.Errorf("%w: %d bytes are too few for a header", ErrInvalidDefinition, len(encoded))
	}
	if d.FormatVersion != formatVersion {
		return d, fmt.Errorf("%w: format version is %d, expected %d", ErrInvalidDefinition, d.FormatVersion, formatVersion)
	}
	hasValidNorm := d.ReferenceNorm == 0
	if space.UsesNorms {
		hasValidNorm = d.ReferenceNorm > 0 && !math.IsInf(d.ReferenceNorm, 0)
	}
	if int(d.Dimension) != space.Dimension || !hasValidNorm {
		return d, fmt.Errorf("%w: dimension %d and reference norm %g do not fit a vector of dimension %d and its metric",
			ErrInvalidDefinition, d.Dimension, d.ReferenceNorm, space.Dimension)
	}
	width := space.getWidth()
	codes := unsafe.Slice((*int8)(unsafe.Pointer(&encoded[0])), len(encoded))[headerBytes:]
	hasValidCounts := d.ListCount > 0 && d.GroupCount > 0 && d.DirectionCount%64 == 0 && int(d.DirectionCount) < width
	expectedBytes := (int(d.ListCount) + int(d.GroupCount) + int(d.DirectionCount)) * width
	if !hasValidCounts || len(codes) != expectedBytes || slices.Contains(codes, math.MinInt8) {
		return d, fmt.Errorf("%w: %d bytes are not the codes of %d lists, %d groups and %d directions",
			ErrInvalidDefinition, len(codes), d.ListCount, d.GroupCount, d.DirectionCount)
	}
	d.centroids = codeMatrix{width, codes[:int(d.ListCount)*width]}
	d.groups = codeMatrix{width, codes[len(d.centroids.codes):][:int(d.GroupCount)*width]}
	d.directions = codeMatrix{width, codes[len(d.centroids.codes)+len(d.groups.codes):]}
	return d, nil
}

// computeRowWeight returns the factor of a row's cosine in its score.
func (d *definition) computeRowWeight(norm float64) float32 {
	if d.ReferenceNorm == 0 {
		return 1
	}
	return float32(min(norm/d.ReferenceNorm, maxRowWeight))
}

// computeScoreScale returns the factor from a weighted cosine to the score of a query of the given norm.
func (d *definition) computeScoreScale(queryNorm float64) float64 {
	if d.ReferenceNorm == 0 && queryNorm > 0 {
		return 1
	}
	return d.ReferenceNorm * queryNorm
}
