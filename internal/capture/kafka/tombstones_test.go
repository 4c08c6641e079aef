package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGapIsAcceptedOnlyWithinTheLowestRetention(t *testing.T) {
	guard := tombstoneGuard{ReadTime: 1000}
	require.ErrorContains(t, guard.checkGap("offset 1", time.UnixMilli(1000)), "DescribeConfigs")
	for _, retention := range []tombstoneRetention{unlimitedRetention, 600, unknownRetention, 9000} {
		guard.observeRetention(retention)
	}
	require.NoError(t, guard.checkGap("offset 1", time.UnixMilli(1299)))
	require.ErrorContains(t, guard.checkGap("offset 1", time.UnixMilli(1300)), "may have been a tombstone")
}

func TestOnlyGapsAfterTheConsumedOffsetAreFound(t *testing.T) {
	p := &partition{consumed: position{offset: 5}}
	findGap := func(offsets ...int64) int64 {
		var changes []change
		for _, offset := range offsets {
			changes = append(changes, change{next: position{offset: offset + 1}})
		}
		return p.findGap(changes)
	}
	require.Equal(t, int64(-1), findGap(1, 3, 5, 6))
	require.Equal(t, int64(5), findGap(1, 3, 6))
	require.Equal(t, int64(6), findGap(5, 7))
}

// K1831: an aborted transaction leaves the same gap as compaction, and each gap had discarded all pending markers.
func TestGapDelaysMarkersOnlyUntilTheStableOffsetOfItsFetch(t *testing.T) {
	compacted := &topic{tombstones: tombstoneGuard{ReadTime: time.Now().UnixMilli(), Retention: 1 << 40}}
	compacted.addPartition(position{})
	p, pending := compacted.partitions[0], &barrier{marker: 7, topics: []listedTopic{{endOffsets: []int64{3}}}}
	a := &attempt{sequencer: &recordSequencer{topics: []*topic{compacted}}, pendingMarkers: []*barrier{pending}}
	require.NoError(t, a.acceptGap(p, 1, 5))
	p.consumed.offset = 4
	a.proveMarkers()
	require.Nil(t, a.proven)
	p.consumed.offset = 5
	a.proveMarkers()
	require.Same(t, pending, a.proven)
}
