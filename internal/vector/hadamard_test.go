package vector

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/vector/kernel"
	"github.com/bilmora/genpin/internal/vector/vectortest"
)

func TestMixerKeepsDotProductsAndSpreadsElements(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, width := range []int{16, 304, 1536, MaxDimension} {
		m := kernel.NewMixer(width)
		for range 20 {
			axis, other := drawAxis(width)(random), vectortest.NewUniform(width)(random)
			expected := computeReferenceDot(axis, other)
			m.MixElements(axis)
			m.MixElements(other)
			require.InDelta(t, expected, computeReferenceDot(axis, other), 2*kernel.MixingError)
			require.InDelta(t, 1, computeReferenceDot(other, other), 2*kernel.MixingError)
			largest := float64(max(slices.Max(axis), -slices.Min(axis)))
			require.Less(t, largest*largest*float64(width), 40.0)
		}
	}
}
