package vector

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestColumnWriterTransposes(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 9))
	for _, size := range [][2]int{{1, 1}, {8, 8}, {21, 150}, {maxAnchorCount, 64}} {
		rowCount, columnCount := size[0], size[1]
		actual, expected := make([]int8, rowCount*columnCount), make([]int8, rowCount*columnCount)
		writer := newColumnWriter(actual, rowCount, columnCount, 0)
		for index := range columnCount {
			column := writer.addColumn()
			for row := range rowCount {
				column[row] = int8(random.Uint32())
				expected[row*columnCount+index] = column[row]
			}
		}
		writer.flush()
		require.Equal(t, expected, actual)
	}
}
