package mapping

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/bilmora/genpin/internal/values"
	"github.com/bilmora/genpin/row"
)

// AcceptsBinaryFloat reports whether a column may be given as a BinaryFloat, which saves printing and parsing it. That
// holds for a float that serves only as a feature of its own type.
func (b *Binding) AcceptsBinaryFloat(columnIndex int) bool {
	columnType := b.columns[columnIndex].Type
	if columnType != (Type{Kind: Float32}) && columnType != (Type{Kind: Float64}) {
		return false
	}
	isConverted := func(bound field) bool {
		return bound.columnIndex == columnIndex && bound.featureType != columnType.getFeatureType()
	}
	return !slices.ContainsFunc(b.items, func(item *boundItem) bool {
		if item.kind != featureKind {
			return slices.Contains(item.usedIndexes, columnIndex)
		}
		return slices.Contains(item.idIndexes[0], columnIndex) || slices.ContainsFunc(item.fields, isConverted)
	})
}

// decodeFloatCell leaves cell unchanged if it fails.
func decodeFloatCell(cell *row.Cell, encoded []byte) error {
	var number float64
	if len(encoded) == 4 {
		number = float64(math.Float32frombits(binary.BigEndian.Uint32(encoded)))
	} else {
		number = math.Float64frombits(binary.BigEndian.Uint64(encoded))
	}
	if isFinite := math.Abs(number) <= math.MaxFloat64; !isFinite {
		return values.ErrNotFinite
	}
	cell.State = row.Present
	cell.Float = number
	return nil
}
