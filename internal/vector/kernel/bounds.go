package kernel

import (
	"unsafe"
)

// MaximaPadding is the granularity of both lengths of Set.FoldMaxima.
const MaximaPadding = 128

// FoldMaxima sets maxima[i] to the largest of the bounds whose index is i modulo len(maxima). maxima is not empty, and no longer than bounds.
func (s *Set) FoldMaxima(maxima, bounds []int16) {
	if len(maxima)%MaximaPadding != 0 || len(bounds)%MaximaPadding != 0 {
		panic("kernel: the lengths of FoldMaxima are not padded")
	}
	for first := 0; first < len(maxima); first += MaximaPadding {
		s.foldMaxima(&maxima[first], &bounds[first], len(bounds)-first, len(maxima))
	}
}

// SelectBounds returns, in the memory of survivors, the tiles of bounds that have an element from lowest to highest, which is not below lowest.
// The Group of a result is firstRow plus the index of its first bound. len(bounds) is a positive multiple of TileRows.
func (s *Set) SelectBounds(bounds []int16, lowest, highest int16, firstRow uint32, survivors []Survivor) []Survivor {
	survivors = survivors[:len(bounds)/TileRows]
	return survivors[:s.selectBounds(&bounds[0], len(survivors), uint16(lowest), uint16(highest-lowest), firstRow, &survivors[0].Group)]
}

func foldMaximaPortable(maxima, bounds *int16, length, period int) {
	results := (*[MaximaPadding]int16)(unsafe.Pointer(maxima))
	values := unsafe.Slice(bounds, length)
	copy(results[:], values)
	for first := period; first < length; first += period {
		for i, value := range (*[MaximaPadding]int16)(values[first:]) {
			results[i] = max(results[i], value)
		}
	}
}

func selectBoundsPortable(bounds *int16, tileCount int, lowest, width uint16, firstRow uint32, survivors *uint32) (count int) {
	tiles := unsafe.Slice((*[TileRows]int16)(unsafe.Pointer(bounds)), tileCount)
	results := unsafe.Slice((*Survivor)(unsafe.Pointer(survivors)), tileCount)
	for tile := range tiles {
		var rows uint32
		for row, value := range &tiles[tile] {
			if uint16(value)-lowest <= width {
				rows |= 1 << row
			}
		}
		if rows != 0 {
			results[count] = Survivor{firstRow + uint32(tile*TileRows), rows}
			count++
		}
	}
	return count
}
