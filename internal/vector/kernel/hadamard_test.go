package kernel

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAcceleratedTransformHasThePortableBits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for length := minAcceleratedLength; length <= maxStride; length *= 2 {
		weights := NewMixer(length).weights[0]
		// The zeros test the signs of zero results.
		for _, scale := range []float64{0, 1, 1e-38} {
			expected := make([]float32, length)
			for i := range expected {
				expected[i] = float32(scale * random.NormFloat64())
			}
			actual := slices.Clone(expected)
			transformElements(expected, weights)
			acceleratedTransform(actual, weights)
			hasSameBits := func(a, b float32) bool { return math.Float32bits(a) == math.Float32bits(b) }
			require.True(t, slices.EqualFunc(expected, actual, hasSameBits), "length %d, scale %g", length, scale)
		}
	}
}
