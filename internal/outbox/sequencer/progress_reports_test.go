package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/outbox/partition"
)

func TestDiscardedReportsDoNotReturn(t *testing.T) {
	earlier := []partition.Position{{Offset: 3}}
	later := []partition.Position{{Offset: 9}}
	reports := NewProgressReports(2)
	oldCall := reports.BeginCall(1)
	require.NoError(t, reports.Record(oldCall, 0, later))
	require.NoError(t, reports.Record(oldCall, 0, earlier))
	require.NoError(t, reports.Record(oldCall, 1, later))
	require.Error(t, reports.Record(oldCall, 2, later))

	reports.Discard(1, 2)
	require.Error(t, reports.Record(oldCall, 1, later))
	require.Equal(t, [][]partition.Position{later, nil}, reports.List(1))
	newCall := reports.BeginCall(1)
	require.NoError(t, reports.Record(newCall, 1, earlier))
	require.Equal(t, [][]partition.Position{later, earlier}, reports.List(1))

	require.Equal(t, [][]partition.Position{nil, nil}, reports.List(3), "another member has led term 2")
	require.Error(t, reports.Record(newCall, 1, later))
}
