package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outboxpb"
)

func TestCutsAreCappedAndReachEveryCommittedPosition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxEntryBytes = 10 << 20
		committed := make([][]partition.Position, 4)
		for index := range committed {
			var end partition.Position
			for _, size := range rapid.SliceOfN(rapid.Uint64Range(1, maxEntryBytes), 0, 20).Draw(t, "sizes") {
				end = partition.Position{Offset: end.Offset + 2, ByteCount: end.ByteCount + size}
				committed[index] = append(committed[index], end)
			}
		}
		head := NewGenesis(9, len(committed)+1, nil, true)
		for {
			original, draft := proto.CloneOf(head), NewDraft(head, nil, nil)
			draft.AddLiveEntries(committed)
			require.True(t, proto.Equal(original, head))
			if !draft.IsChanged {
				break
			}
			require.NoError(t, CheckSuccessor(head, draft.Cut))
			require.Less(t, draft.ByteCount, uint64(MaxCutBytes+maxEntryBytes))
			head = draft.Cut
			for index, positions := range committed {
				require.Contains(t, append(positions, partition.Position{}), partition.Position{Offset: head.Offsets[index], ByteCount: head.ByteCounts[index]})
			}
		}
		for index, positions := range committed {
			require.EqualValues(t, 2*len(positions), head.Offsets[index])
		}
	})
}

func TestBacklogOfOnePartitionDoesNotDelayAnother(t *testing.T) {
	var backlog []partition.Position
	for i := uint64(1); i <= 100; i++ {
		backlog = append(backlog, partition.Position{Offset: i, ByteCount: i << 20})
	}
	draft := NewDraft(NewGenesis(9, 3, nil, true), nil, nil)
	draft.AddLiveEntries([][]partition.Position{backlog, {{Offset: 5, ByteCount: 100}}})
	require.Equal(t, []uint64{8, 5, 0}, draft.Cut.Offsets)
}

func TestSuccessorMustContinueTheHistory(t *testing.T) {
	head := NewGenesis(9, 2, nil, true)
	head.Offsets[0] = 5
	require.NoError(t, CheckSuccessor(nil, head))
	for _, change := range []func(*outboxpb.Cut){
		func(cut *outboxpb.Cut) { cut.Generation++ },
		func(cut *outboxpb.Cut) { cut.HistoryId++ },
		func(cut *outboxpb.Cut) { cut.Offsets[0]-- },
	} {
		next := NewDraft(head, nil, nil).Cut
		change(next)
		require.Error(t, CheckSuccessor(head, next))
	}
}

func TestBackfillChangesOnlyItsStoresControl(t *testing.T) {
	const store = genpinv1.Store_STORE_GRAPH
	begin := NewDraft(NewGenesis(9, 2, nil, true), &genpinv1.Schema{Version: 3}, nil)
	require.NoError(t, begin.BeginBackfill(store, "edges", "", ""))
	require.Nil(t, GetControlChange(begin.Cut, genpinv1.Store_STORE_FEATURE))
	require.True(t, proto.Equal(&genpinv1.StoreControl{FormatVersion: format.Current, Schema: begin.Schema, OpenGeneration: 1, BackfillGeneration: 2}, GetControlChange(begin.Cut, store)))

	newEntry := func(offset uint64, phase genpinv1.BackfillPhase) BulkEntry {
		record := &outboxpb.StreamRecord{Name: partition.GetBulkStreamName(store), Epoch: 2, StagedEventCount: 10, Phase: phase}
		return BulkEntry{partition.Position{Offset: offset, ByteCount: offset}, record}
	}
	chunk, endRecord := newEntry(1, genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN), newEntry(2, genpinv1.BackfillPhase_BACKFILL_PHASE_FINISHED)
	end := NewDraft(begin.Cut, begin.Schema, nil)
	require.EqualValues(t, 10, end.CountBulkEvents(chunk))
	require.NoError(t, end.AddBulkEntry(chunk))
	require.Nil(t, GetControlChange(end.Cut, store))
	require.Zero(t, end.CountBulkEvents(endRecord))
	require.NoError(t, end.AddBulkEntry(endRecord))
	require.Zero(t, GetControlChange(end.Cut, store).BackfillGeneration)
	require.Zero(t, FindBackfill(begin.Cut, store).EndGeneration)
	require.Error(t, end.AddBulkEntry(newEntry(3, genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN)))
}

func TestTrimmingAloneEndsWithTheLastEntries(t *testing.T) {
	head := NewGenesis(9, 2, nil, true)
	head.Generation = 10
	draft := NewDraft(head, nil, nil)
	draft.RaiseTrim(10, 10)
	require.True(t, draft.IsChanged)
	draft = NewDraft(draft.Cut, nil, nil)
	draft.RaiseTrim(11, 10)
	require.False(t, draft.IsChanged)
}

func TestCutListsEveryFollowedStream(t *testing.T) {
	a, b, c := &genpinv1.SourceProgress{Stream: "a", Marker: 5}, &genpinv1.SourceProgress{Stream: "b", Marker: 7},
		&genpinv1.SourceProgress{Stream: "c", Marker: 3}
	// The leader of partition 1 is of a release that reports only its oldest stream.
	committed := [][]partition.Position{
		{{Offset: 1, ByteCount: 1, OldestSource: a, Sources: []*genpinv1.SourceProgress{a, b}}},
		{{Offset: 1, ByteCount: 1, OldestSource: c}},
	}
	draft := NewDraft(NewGenesis(9, len(committed)+1, nil, true), nil, nil)
	draft.AddLiveEntries(committed)
	require.ElementsMatch(t, []*genpinv1.SourceProgress{a, b, c}, ListSources(draft.Cut))
	require.Same(t, c, FindOldestSource(draft.Cut))

	committed[1] = []partition.Position{{Offset: 2, ByteCount: 2}}
	draft = NewDraft(draft.Cut, nil, nil)
	draft.AddLiveEntries(committed)
	require.Equal(t, []*genpinv1.SourceProgress{a, b}, ListSources(draft.Cut))
	draft.Cut.FormatVersion = 0
	require.Empty(t, ListSources(draft.Cut))
}
