package vector

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/bilmora/genpin/internal/vector/vectortest"
)

// The norms of the rows are 2^exponent, near the most extreme for which training finds clusters. Queries range from subnormal
// to nearly overflowing, and half of them point away from their cluster, so that scores underflow, saturate and tie.
func TestPruningIsExactAtTheLimitsOfFloat32(t *testing.T) {
	t.Run("clusters", func(t *testing.T) { checkLimitsOfFloat32(t, clusterLayout) })
	t.Run("tiles", func(t *testing.T) { checkLimitsOfFloat32(t, basisLayout) })
}

func checkLimitsOfFloat32(t *testing.T, kind layoutKind) {
	for metric, exponents := range map[Metric][]float64{Cosine: {-99, 99}, InnerProduct: {-60, 99}} {
		for _, exponent := range exponents {
			t.Run(fmt.Sprint("exponent ", exponent, "/metric ", metric), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(7, uint64(metric)))
				const dimension = 24
				draw := vectortest.Mix(vectortest.NewClustered(dimension, 10, 0.9), vectortest.NewClustered(dimension, 10, 1-1e-9))
				drawRow, drawQuery := draw.ScaleRandomly(exponent-0.1, exponent+0.1), draw.ScaleRandomly(-148, 126)
				m := newMergedModel(t, metric, kind, drawRow, random)
				queries := make([]Query, 60)
				for i := range queries {
					queries[i] = Query{Generation: 1, Vector: drawQuery(random), K: []int{1, 20, 150}[i%3]}
					for j := range queries[i].Vector {
						queries[i].Vector[j] *= float32(math.Pow(-1, float64(i)))
					}
				}
				m.check(queries)
			})
		}
	}
}
