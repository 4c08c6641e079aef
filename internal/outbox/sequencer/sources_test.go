package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// K1680, K1683
func TestNewestCutCoversTheWriteSetOfEveryGeneration(t *testing.T) {
	head := &outboxpb.Cut{Generation: 1, FormatVersion: format.V5}
	writeSets := map[uint64]*genpinv1.WriteSet{}
	for _, groups := range [][]string{{"a"}, {"a", "b"}, {"b"}, {"b"}, {"b", "c"}, {"c"}, {"c"}} {
		source := &genpinv1.SourceProgress{Stream: "crm", WriteSet: &genpinv1.WriteSet{FeatureGroups: groups}}
		draft := NewDraft(head, &genpinv1.Schema{}, nil)
		draft.setSources(0, partition.Position{OldestSource: source, Sources: []*genpinv1.SourceProgress{source}})
		head = draft.Cut
		writeSets[head.Generation] = source.WriteSet
		newest := ListSources(head)[0]
		for generation, expected := range writeSets {
			require.True(t, sourcelag.Includes(sourcelag.GetWriteSetAt(newest.WriteSet, newest.Former, generation), expected), generation)
		}
		require.Same(t, newest.WriteSet, sourcelag.GetWriteSetAt(newest.WriteSet, newest.Former, head.Generation))
		require.Nil(t, source.Former, "the position is shared")
	}
}
