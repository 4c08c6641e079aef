package vector

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// An ordinary merge leaves a sealed superseded segment alone until half of its rows have expired.
func TestPurgeRemovesEveryExpiredRow(t *testing.T) {
	const rowCount = 1000
	m := newModel(t, Options{Dimension: 2, Metric: InnerProduct})
	for index := range rowCount {
		m.put(fmt.Sprint(index), []float32{1, float32(index)}, 1)
	}
	m.retract("0", 2)
	for index := 1; index < rowCount-1; index++ {
		m.retract(fmt.Sprint(index), 3)
	}
	m.merge()
	m.collect(2)
	index := m.indexes[0]
	require.NoError(t, index.PurgeExpiredRows(t.Context()))
	require.Zero(t, index.records.getVector(m.rows[0].records[0])[0])
	m.check([]Query{{Vector: []float32{1, -1}, K: 3, Generation: 2, Payloads: allPayloads}})
}
