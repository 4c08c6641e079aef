package sequencer

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/sourcelag"
)

func newSourcePosition(groupByStream map[string]string) (position partition.Position) {
	for _, stream := range slices.Sorted(maps.Keys(groupByStream)) {
		// The status makes a few deleted streams exceed maxDeletedSourceBytes.
		position.OldestSource = &genpinv1.SourceProgress{
			Stream: stream, Status: strings.Repeat("s", 3000), WriteSet: &genpinv1.WriteSet{FeatureGroups: []string{groupByStream[stream]}},
		}
		position.Sources = append(position.Sources, position.OldestSource)
	}
	return position
}

// K1740
func TestNewestCutCoversTheStreamsOfEveryGenerationFromThePublishedOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		head := &outboxpb.Cut{Generation: 1, FormatVersion: format.V5}
		groupByStream := map[string]string{}
		groupsByGeneration := map[uint64][]string{}
		var publication Publication
		for range 20 {
			previous := proto.CloneOf(head)
			draft := NewDraft(head, &genpinv1.Schema{}, nil)
			publication.published = min(head.Generation, publication.published+rapid.Uint64Range(0, 2).Draw(t, "publishedCount"))
			draft.DropDeletedSources(&publication)
			for range rapid.IntRange(1, 3).Draw(t, "positionCount") {
				if stream := fmt.Sprint(rapid.IntRange(0, 5).Draw(t, "stream")); rapid.Bool().Draw(t, "isDeletion") {
					delete(groupByStream, stream)
				} else {
					groupByStream[stream] = fmt.Sprint("group-", rapid.IntRange(0, 30).Draw(t, "group"))
				}
				draft.setSources(0, newSourcePosition(groupByStream))
			}
			require.True(t, proto.Equal(previous, head), "the draft has changed its predecessor")
			head = draft.Cut
			groupsByGeneration[head.Generation] = slices.Collect(maps.Values(groupByStream))

			require.LessOrEqual(t, (&outboxpb.Cut{DeletedSources: head.DeletedSources}).SizeVT(), maxDeletedSourceBytes)
			for _, deleted := range head.DeletedSources {
				require.NotContains(t, groupByStream, deleted.Stream)
				require.Greater(t, deleted.EndGeneration, publication.published)
			}
			for generation := publication.published; generation <= head.Generation; generation++ {
				covered := &genpinv1.WriteSet{}
				for _, source := range slices.Concat(ListSources(head), head.DeletedSources) {
					if source.EndGeneration == 0 || generation < source.EndGeneration {
						covered = sourcelag.Union(covered, sourcelag.GetWriteSetAt(source.WriteSet, source.Former, generation))
					}
				}
				require.Subset(t, covered.FeatureGroups, groupsByGeneration[generation], "generation %d", generation)
				if generation == head.Generation {
					require.Subset(t, groupsByGeneration[generation], covered.FeatureGroups)
				}
			}
		}
	})
}

func TestCutOfFormat4KeepsNoDeletedStream(t *testing.T) {
	draft := NewDraft(&outboxpb.Cut{Generation: 1, FormatVersion: format.V4}, &genpinv1.Schema{}, nil)
	draft.setSources(0, newSourcePosition(map[string]string{"crm": "contract"}))
	draft.setSources(0, partition.Position{})
	require.Empty(t, draft.Cut.DeletedSources)
}
