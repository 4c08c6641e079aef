package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/outboxpb"
)

func TestRestoreKeepsTheErasureAge(t *testing.T) {
	schedule := &genpinv1.ErasureSchedule{RoundGeneration: 8, RoundAgeMs: 1000, ErasedGeneration: 4, ErasedAgeMs: 5000}
	genesis := newManifest(&source{options: &Options{}}, 1, 2, &outboxpb.Cut{Generation: 9, Erasure: schedule}, &genpinv1.Schema{}, nil).Genesis
	require.EqualValues(t, 5000, genesis.Erasure.GetErasedAgeMs())
	require.Zero(t, genesis.Erasure.RoundGeneration)
}

// K1962: a keyword search from before the upgrade had another answer in the restored cluster.
func TestRestoredGenerationKeepsItsSearchRules(t *testing.T) {
	for cut, hasFormat5Rules := range map[*outboxpb.Cut]bool{
		{Generation: 9, FormatVersion: format.V4}:                         false,
		{Generation: 9, FormatVersion: format.V5, Format_5Generation: 10}: false,
		{Generation: 9, FormatVersion: format.V5, Format_5Generation: 9}:  true,
		{Generation: 9, FormatVersion: format.V5}:                         true,
	} {
		genesis := newManifest(&source{options: &Options{}}, 1, 2, cut, &genpinv1.Schema{}, nil).Genesis
		require.Equal(t, hasFormat5Rules, genesis.Format_5Generation <= genesis.Generation, cut)
		require.LessOrEqual(t, genesis.Format_5Generation, genesis.Generation+1, cut)
	}
}

func TestRestoreKeepsThePendingNarrowingOfAWriteSet(t *testing.T) {
	record := &outboxpb.StreamRecord{Name: "orders", IsNarrowing: true, NarrowedWriteSet: &genpinv1.WriteSet{}}
	partitions := []*outboxpb.PartitionStreams{{Streams: []*outboxpb.StreamRecord{record}}}
	restored := newManifest(&source{options: &Options{}}, 1, 2, &outboxpb.Cut{Generation: 9}, &genpinv1.Schema{}, partitions).Partitions[0].Streams[0]
	require.True(t, restored.IsNarrowing)
	require.Same(t, record.NarrowedWriteSet, restored.NarrowedWriteSet)
}
