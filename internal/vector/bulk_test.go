package vector

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/vector/vectortest"
)

func TestBulkInsertsSlowDownWithTheUnmergedRows(t *testing.T) {
	const dimension = 4096
	const halfRowCount = maxBulkTailBytes / dimension / 2
	values := vectortest.NewUniform(dimension)(rand.New(rand.NewPCG(1, 1)))
	m := newModel(t, Options{Dimension: dimension, Metric: Cosine})
	index := m.indexes[0]
	index.stopMerging()
	index.merger.Wait()
	now := time.Now()
	for _, expected := range []time.Duration{maxBulkInterval / 2, maxBulkInterval, maxBulkInterval} {
		for range halfRowCount {
			m.put(fmt.Sprint(len(m.rows)), values, 1)
		}
		now = now.Add(time.Second)
		require.Equal(t, expected, index.reserveBulkInsert(now))
		require.Equal(t, 2*expected, index.reserveBulkInsert(now))
	}
	m.merge()
	require.Zero(t, index.reserveBulkInsert(now.Add(time.Second)))
}
