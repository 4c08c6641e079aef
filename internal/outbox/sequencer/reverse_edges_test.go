package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/schema"
)

func TestOnlyAFinishedBackfillCompletesTheTypesBeforeIt(t *testing.T) {
	const store = genpinv1.Store_STORE_GRAPH
	draft := NewDraft(NewGenesis(1, 2, nil, true), &genpinv1.Schema{}, nil)
	draft.Cut.ByteCounts[0] = 1
	commitDraft := func() { draft = NewDraft(draft.Cut, draft.Schema, nil) }
	declare := func(name string) error {
		defer commitDraft()
		return draft.ExtendSchema(&genpinv1.Schema{ReversibleEdgeTypes: []*genpinv1.ReversibleEdgeType{{Name: name}}})
	}
	endBackfill := func(phase genpinv1.BackfillPhase) {
		record := &outboxpb.StreamRecord{
			Name: partition.GetBulkStreamName(store), Epoch: FindInternalBackfill(draft.Cut, genpinv1.Store_STORE_GRAPH).BeginGeneration, Phase: phase,
		}
		require.NoError(t, draft.AddBulkEntry(BulkEntry{Record: record}))
		commitDraft()
	}
	getReason := func(name string, generation uint64) apierror.Reason {
		if err := schema.NewIndex(schema.Project(draft.Schema, generation)).CheckReverseHop("hop", name); err != nil {
			return err.Reason
		}
		return ""
	}
	draft.Cut.FormatVersion = format.V4 - 1
	require.Equal(t, apierror.UpgradeIncomplete, apierror.GetReason(declare("early")))
	draft.RaiseFormat(format.V4)
	require.NoError(t, declare("early"))
	draft.BeginInternalBackfill(genpinv1.Store_STORE_GRAPH)
	commitDraft()
	endBackfill(genpinv1.BackfillPhase_BACKFILL_PHASE_EXPIRED)
	require.Equal(t, apierror.ReverseEdgesIncomplete, getReason("early", draft.Cut.Generation))

	draft.BeginInternalBackfill(genpinv1.Store_STORE_GRAPH)
	commitDraft()
	require.NoError(t, declare("late"))
	require.False(t, NeedsInternalBackfill(draft.Cut, draft.Schema, genpinv1.Store_STORE_GRAPH))
	endGeneration := draft.Cut.Generation
	endBackfill(genpinv1.BackfillPhase_BACKFILL_PHASE_FINISHED)
	require.Equal(t, apierror.ReverseEdgesIncomplete, getReason("early", endGeneration-1))
	require.Empty(t, getReason("early", endGeneration))
	require.Equal(t, apierror.ReverseEdgesIncomplete, getReason("late", endGeneration))
	require.True(t, NeedsInternalBackfill(draft.Cut, draft.Schema, genpinv1.Store_STORE_GRAPH))

	draft.Schema = schema.ReopenInternalBackfills(draft.Schema, endGeneration)
	require.Empty(t, getReason("early", endGeneration))
	draft.Schema = schema.ReopenInternalBackfills(draft.Schema, endGeneration-1)
	require.Equal(t, apierror.ReverseEdgesIncomplete, getReason("early", endGeneration))
}
