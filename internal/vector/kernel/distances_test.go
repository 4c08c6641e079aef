package kernel

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMeasureDistancesCountsEveryBit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, wordCount := range []int{1, 6, 7, 8, 64} {
		planes := make([][PlaneCount]uint64, wordCount)
		for word := range planes {
			planes[word] = [PlaneCount]uint64{random.Uint64(), random.Uint64(), random.Uint64(), 0}
		}
		var rows []*uint64
		var expected []RowDistance
		for index := range 30 {
			row := []uint64{random.Uint64()}
			var distance uint64
			for _, four := range planes {
				// The first row differs from the last plane in every bit.
				signs := ^(random.Uint64() * uint64(index))
				row = append(row, signs)
				for bit := range 64 * PlaneCount {
					distance += (signs ^ four[bit/64]) >> (bit % 64) & 1 << (bit / 64)
				}
			}
			rows = append(rows, &row[0])
			expected = append(expected, RowDistance{row[0], distance})
		}
		for _, set := range Supported() {
			actual := make([]RowDistance, len(rows))
			set.MeasureDistances(rows, planes, actual)
			require.Equal(t, expected, actual, "%s, %d words", set.Name, wordCount)
		}
	}
}
