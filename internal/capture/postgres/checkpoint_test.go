package postgres

import (
	"slices"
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

func TestTimelineAtTheEndOfACheckpointIsIgnored(t *testing.T) {
	tables, err := newManifest(map[string]tableRecord{"t": {}})
	require.NoError(t, err)
	expected := checkpoint{manifest: tables}.encode()
	decoded, err := decodeCheckpoint(slices.Concat(expected, []byte{0, 0, 0, 7}))
	require.NoError(t, err)
	require.Equal(t, expected, decoded.encode())
}
