package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/schema"
)

func TestRaisesFromTheSameDisksShareNoGenerationOrSchemaKey(t *testing.T) {
	head := &outboxpb.Cut{Generation: 100, HistoryId: 2}
	unstamped := &genpinv1.Schema{Version: 1, FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: "usage"}}}
	raiseFormat := func(random uint64) *Draft {
		draft := NewDraft(head, unstamped, nil)
		draft.UpgradeFormat(format.V4, random)
		require.NoError(t, CheckSuccessor(head, draft.Cut))
		require.Equal(t, draft.Cut.Generation, schema.GetGeneration(draft.Cut.Schema))
		require.True(t, proto.Equal(unstamped, schema.Project(draft.Cut.Schema, head.Generation)))
		return draft
	}
	discarded := raiseFormat(1000)
	kept := raiseFormat(2000)
	require.True(t, kept.Lineage.HasSkipped(head.Generation+1))
	require.True(t, kept.Lineage.HasSkipped(discarded.Cut.Generation))

	repeated := NewDraft(kept.Cut, kept.Schema, kept.Lineage)
	repeated.UpgradeFormat(format.V4, 3000)
	require.False(t, repeated.IsChanged)
}

// K1309: a restore by another release leaves a head of format version 3 above epoch 0.
func TestRaiseContinuesAboveARestoredHead(t *testing.T) {
	path := lineage.Lineage(nil).BeginEpoch(100, 2, 5000)
	head := &outboxpb.Cut{Generation: path.FindNext(100), HistoryId: 2}
	draft := NewDraft(head, &genpinv1.Schema{}, path)
	draft.UpgradeFormat(format.Current, 1000)
	require.Greater(t, draft.Cut.Generation, head.Generation)
	require.NoError(t, CheckSuccessor(head, draft.Cut))

	lowered := NewDraft(head, &genpinv1.Schema{}, path)
	lowered.BeginEpoch(2, 1000)
	require.ErrorContains(t, CheckSuccessor(head, lowered.Cut), "cannot follow")
}

func TestRaiseFromVersion4KeepsTheEpoch(t *testing.T) {
	head := &outboxpb.Cut{Generation: 100, HistoryId: 2, FormatVersion: format.V4}
	draft := NewDraft(head, &genpinv1.Schema{}, nil)
	draft.UpgradeFormat(format.V5, 1000)
	require.Equal(t, head.Generation+1, draft.Cut.Generation)
	require.Equal(t, format.V5, draft.Cut.FormatVersion)
}
