package kernel

import (
	"math/bits"
	"unsafe"
)

const (
	// PlaneCount is the number of bits of an element of the query of Set.MeasureDistances.
	PlaneCount = 4
	// distanceLookaheadRows is a prefetch distance. The assembly kernel repeats it.
	distanceLookaheadRows = 24
)

// RowDistance is the first word of a row, and the distance of the others from a query.
type RowDistance struct{ Header, Distance uint64 }

// MeasureDistances sets results[i] from the 1+len(planes) words at rows[i]. The distance is the sum of the Hamming
// distances between word w+1 and each planes[w][p], times 1<<p. It may use the spare capacity of rows.
func (s *Set) MeasureDistances(rows []*uint64, planes [][PlaneCount]uint64, results []RowDistance) {
	count := len(rows)
	if count == 0 {
		return
	}
	for _, row := range rows[:min(count, distanceLookaheadRows)] {
		Prefetch(unsafe.Pointer(row), 8*(1+len(planes)))
	}
	for range distanceLookaheadRows {
		rows = append(rows, rows[count-1])
	}
	s.measureDistances(&rows[0], count, &planes[0][0], len(planes), &results[:count][0].Header)
}

func measureDistancesPortable(rows **uint64, count int, planes *uint64, wordCount int, results *uint64) {
	query := unsafe.Slice((*[PlaneCount]uint64)(unsafe.Pointer(planes)), wordCount)
	distances := unsafe.Slice((*RowDistance)(unsafe.Pointer(results)), count)
	all := unsafe.Slice(rows, count+distanceLookaheadRows)
	for index, row := range all[:count] {
		Prefetch(unsafe.Pointer(all[index+distanceLookaheadRows]), 8*(1+wordCount))
		distance := 0
		for word, signs := range unsafe.Slice(row, 1+wordCount)[1:] {
			four := &query[word]
			distance += bits.OnesCount64(signs^four[0]) + 2*bits.OnesCount64(signs^four[1]) +
				4*bits.OnesCount64(signs^four[2]) + 8*bits.OnesCount64(signs^four[3])
		}
		distances[index] = RowDistance{*row, uint64(distance)}
	}
}
