package coordinator

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// A model sequencer runs spans while three members read its head at random times and take turns to lead.
func TestNoPartialGenerationIsPublished(t *testing.T) {
	publishedSpanCount := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		var views [3]outboxView
		var span *genpinv1.CommitSpan
		var acknowledged record
		committed := record{historyID: testHistoryID, published: 1}
		head := uint64(1)
		isPartial := map[uint64]bool{}
		for range 2000 {
			view := &views[random.IntN(len(views))]
			switch random.IntN(5) {
			case 0:
				view.recordHead(&genpinv1.SyncHeadResponse{HistoryId: testHistoryID, HeadGeneration: head, OpenGeneration: 1, Span: proto.CloneOf(span)}, 0, committed)
			case 1:
				acknowledged = committed
			case 2:
				next := committed
				next.published += random.Uint64N(head - committed.published + 1)
				next = view.holdSpan(committed, next)
				require.GreaterOrEqual(t, next.published, committed.published)
				require.False(t, isPartial[next.published], "seed %d", seed)
				var err error
				committed, err = decodeRecord(next.encode())
				require.NoError(t, err)
			default:
				head++
				switch {
				case span == nil || span.LastGeneration != 0 && acknowledged.published >= span.LastGeneration && random.IntN(10) == 0:
					span = &genpinv1.CommitSpan{AnnouncedGeneration: head}
					publishedSpanCount++
				case span.FirstGeneration == 0 && acknowledged.heldSpan == span.AnnouncedGeneration:
					span.FirstGeneration = head
				case span.FirstGeneration != 0 && span.LastGeneration == 0 && random.IntN(6) == 0:
					span.LastGeneration = head
				}
				isPartial[head] = span.FirstGeneration != 0 && span.LastGeneration == 0
			}
		}
	}
	require.Greater(t, publishedSpanCount, 2000)
}

func TestSpanIsReleasedOncePublishedAndOverridesTheHistoryBudget(t *testing.T) {
	view := outboxView{head: 30, span: &genpinv1.CommitSpan{AnnouncedGeneration: 8, FirstGeneration: 10, LastGeneration: 20}}
	require.Equal(t, record{published: 9, heldSpan: 8}, view.holdSpan(record{published: 5, heldSpan: 8}, record{published: 19}))
	require.Equal(t, record{published: 30, heldSpan: 8}, view.holdSpan(record{published: 9, heldSpan: 8}, record{published: 35}))
	require.Equal(t, record{published: 35}, view.holdSpan(record{published: 20, heldSpan: 8}, record{published: 35}))
	require.Zero(t, view.getRequiredGeneration(8), "publication can still advance")
	require.EqualValues(t, 20, view.getRequiredGeneration(9))
	require.Zero(t, view.getRequiredGeneration(20))
}
