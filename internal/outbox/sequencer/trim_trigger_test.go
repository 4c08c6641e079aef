package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/outboxpb"
)

// isCutDue reports whether the progress of the stores alone causes a successor of head.
func isCutDue(trigger *TrimTrigger, head *outboxpb.Cut, term, trimGeneration, deliveredGeneration uint64) bool {
	draft := NewDraft(head, nil, nil)
	draft.RaiseDelivered(deliveredGeneration)
	trigger.RaiseTrim(draft, head, term, trimGeneration)
	return draft.IsChanged
}

func TestReelectedLeaderTrimsTheEntriesOfOtherLeaders(t *testing.T) {
	var trigger TrimTrigger
	require.False(t, isCutDue(&trigger, &outboxpb.Cut{Generation: 9}, 1, 0, 0))
	require.False(t, isCutDue(&trigger, &outboxpb.Cut{Generation: 11, TrimGeneration: 10}, 1, 11, 0), "backups of an idle cluster must not cause each other")
	require.True(t, isCutDue(&trigger, &outboxpb.Cut{Generation: 50, TrimGeneration: 11}, 3, 50, 0))
}

func TestDeliveryOfMuchLogIsWorthOneGeneration(t *testing.T) {
	var trigger TrimTrigger
	require.False(t, isCutDue(&trigger, &outboxpb.Cut{Generation: 5, ByteCounts: []uint64{deliveredStepBytes - 1}}, 1, 0, 5))
	byteCounts := []uint64{deliveredStepBytes - 1, 1}
	require.False(t, isCutDue(&trigger, &outboxpb.Cut{Generation: 9, ByteCounts: byteCounts}, 1, 0, 8))
	require.True(t, isCutDue(&trigger, &outboxpb.Cut{Generation: 9, ByteCounts: byteCounts}, 1, 0, 9))
	require.False(t, isCutDue(&trigger, &outboxpb.Cut{Generation: 10, ByteCounts: byteCounts, DeliveredGeneration: 9}, 1, 0, 10))
}
