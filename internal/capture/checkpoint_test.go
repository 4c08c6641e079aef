package capture

import (
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"
)

func TestSlotOfAnAbandonedHistoryDoesNotConfirmACommit(t *testing.T) {
	commit := historyPoint{CommitPosition: 1000, EndPosition: 1048}
	for name, test := range map[string]struct {
		highestPosition pglogrepl.LSN
		isDiverged      bool
	}{
		"before the commit record":          {highestPosition: 952},
		"at the start of the commit record": {highestPosition: 1000},
		"inside the commit record":          {highestPosition: 1024, isDiverged: true},
		"at the end of the commit record":   {highestPosition: 1048, isDiverged: true},
		"after the commit record":           {highestPosition: 2000, isDiverged: true},
	} {
		t.Run(name, func(t *testing.T) {
			saved := checkpoint{manifest: manifest{tables: map[string]tableRecord{"t": {}}}}
			saved.checkpointHeader = checkpointHeader{Position: 3000, History: commit, ServerStart: 1}
			saved.trackDivergence(checkpointHeader{Position: 900, HighestPosition: test.highestPosition})
			require.Equal(t, test.isDiverged, saved.DivergedPosition != 0)

			slot := &replicationSlot{confirmedPosition: checkpointHeader{Position: test.highestPosition}.getConfirmablePosition(), sourcePosition: 4000}
			gap := (&source{serverStart: 2}).findGap(slot, saved)
			require.Equal(t, test.isDiverged, gap != "", gap)
		})
	}
}

func TestTimelineIsAnOptionalSuffixOfTheCheckpoint(t *testing.T) {
	tables, err := newManifest(map[string]tableRecord{"t": {}})
	require.NoError(t, err)
	withoutTimeline := checkpoint{manifest: tables}.encode()
	for _, timeline := range []uint32{0, 7} {
		encoded := checkpoint{manifest: tables, timeline: timeline}.encode()
		require.Equal(t, withoutTimeline, encoded[:len(withoutTimeline)])
		decoded, err := decodeCheckpoint(encoded)
		require.NoError(t, err)
		require.Equal(t, timeline, decoded.timeline)
	}
	require.Equal(t, checkpoint{}.encode(), checkpoint{timeline: 7}.encode(), "without a manifest")
}
