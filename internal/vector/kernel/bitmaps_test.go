package kernel

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIntersectClausesEvaluatesEveryWord(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, wordCount := range []int{0, 1, 15, 16, 17, 100} {
		var sources [5][]uint64
		for index := range sources {
			for range wordCount {
				sources[index] = append(sources[index], random.Uint64())
			}
		}
		expected := slices.Clone(sources[0])
		for index := range expected {
			expected[index] &= (sources[1][index] | sources[2][index]) &^ (sources[3][index] | sources[4][index])
		}
		for _, set := range Supported() {
			actual := slices.Clone(sources[0])
			set.IntersectClauses(actual, []BitmapTerm{
				{sources[1], ContinueClause}, {sources[2], EndClause},
				{sources[3], ContinueClause}, {sources[4], EndNegatedClause}, {actual, EndClause},
			})
			require.Equal(t, expected, actual, "%s, %d words", set.Name, wordCount)
		}
	}
}

func TestAppendSetBitsListsEachBitOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, wordCount := range []int{0, 1, listedChunkWords, 2*listedChunkWords + 3} {
		for _, density := range []float64{0, 0.005, 0.3, 1} {
			words := make([]uint64, wordCount)
			expected := []uint32{7}
			for index := range uint32(64 * wordCount) {
				if random.Float64() < density {
					words[index/64] |= 1 << (index % 64)
					expected = append(expected, index)
				}
			}
			for _, set := range Supported() {
				actual := set.AppendSetBits([]uint32{7}, words)
				slices.Sort(actual[1:])
				require.Equal(t, expected, actual, "%s, %d words, density %g", set.Name, wordCount, density)
			}
		}
	}
}
