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
