package capture

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var savedOnTimeline2 = checkpoint{checkpointHeader: checkpointHeader{Database: databaseID{SystemID: 1}, History: historyPoint{EndPosition: 100}}, timeline: 2}

func newActivity(timeline uint32, state writability, writeCount int64) serverActivity {
	server := &source{serverStart: int64(timeline), timeline: timeline, writability: state, database: databaseID{SystemID: 1}}
	return serverActivity{source: server, writeStatistics: writeStatistics{writeCount: writeCount, commitMarker: writeCount}}
}

func TestServerThatIsNoSuccessorIsRefusedUntilAWriteOrAllAnswers(t *testing.T) {
	unrelated := newActivity(2, writableServer, 5)
	unrelated.database.SystemID = 2
	for cause, selected := range map[string]serverActivity{
		"another system identifier": unrelated, "before the saved timeline": newActivity(1, writableServer, 5), "is read-only": newActivity(3, readOnlyServer, 5),
	} {
		selection := newProvisionalSelection(selected, savedOnTimeline2)
		_, err := selection.update(selected, nil, false)
		require.ErrorContains(t, err, cause)
		require.True(t, isTransient(err))
		selected.writeCount++
		selected.commitMarker++
		isFinal, err := selection.update(selected, nil, false)
		require.NoError(t, err)
		require.False(t, isFinal)

		isFinal, err = newProvisionalSelection(selected, savedOnTimeline2).update(selected, nil, true)
		require.NoError(t, err)
		require.True(t, isFinal)
	}
}

func TestPreferredServerIsLeftOnlyAfterAWriteOnAnother(t *testing.T) {
	upToDate := newActivity(3, unknownWritability, 0)
	upToDate.replayPosition = 100
	for _, selected := range []serverActivity{upToDate, newActivity(3, writableServer, 1), newActivity(2, writableServer, 0)} {
		selection := newProvisionalSelection(selected, savedOnTimeline2)
		for range 2 {
			_, err := selection.update(selected, []serverActivity{newActivity(1, writableServer, 5)}, true)
			require.NoError(t, err)
		}
		_, err := selection.update(selected, []serverActivity{newActivity(1, writableServer, 6)}, true)
		require.ErrorIs(t, err, errSelectionRevoked)
		require.True(t, isTransient(err))
		_, err = selection.update(selected, nil, false)
		require.ErrorContains(t, err, "several servers are primaries", "the other server may only be restarting")
	}
}

func TestLaggingStandbyIsRefusedBesideAnUnfencedPrimaryUntilAWrite(t *testing.T) {
	selected, unfenced := newActivity(3, writableServer, 0), []serverActivity{newActivity(2, writableServer, 5)}
	selection := newProvisionalSelection(selected, savedOnTimeline2)
	_, err := selection.update(selected, []serverActivity{newActivity(2, readOnlyServer, 5)}, false)
	require.NoError(t, err)
	_, err = selection.update(selected, unfenced, true)
	require.ErrorContains(t, err, "several servers are primaries")
	require.NotErrorIs(t, err, errSelectionRevoked)
	selected.writeCount++
	selected.commitMarker++
	_, err = selection.update(selected, unfenced, true)
	require.NoError(t, err)
}

func TestReadOnlyServerIsLeftWhenAWritableOneAnswers(t *testing.T) {
	selected := newActivity(2, readOnlyServer, 0)
	selection := newProvisionalSelection(selected, savedOnTimeline2)
	require.NoError(t, selection.refusal)
	_, err := selection.update(selected, []serverActivity{newActivity(3, writableServer, 0)}, true)
	require.ErrorIs(t, err, errSelectionRevoked)
}

func TestRefusalBesideAnIdlePrimaryEndsWithItOnlyForAWritableServer(t *testing.T) {
	for state, isAccepted := range map[writability]bool{writableServer: true, unknownWritability: false} {
		selected := newActivity(3, state, 0)
		selection := newProvisionalSelection(selected, savedOnTimeline2)
		_, err := selection.update(selected, []serverActivity{newActivity(2, state, 5)}, true)
		require.Error(t, err)
		_, err = selection.update(selected, nil, false)
		require.Equal(t, isAccepted, err == nil, state)
	}
}

func TestRefusalOfALowerTimelineOutlastsAnotherPrimary(t *testing.T) {
	selected := newActivity(1, writableServer, 0)
	selection := newProvisionalSelection(selected, savedOnTimeline2)
	for _, others := range [][]serverActivity{{newActivity(2, writableServer, 5)}, nil} {
		_, err := selection.update(selected, others, false)
		require.Error(t, err)
	}
}
