package cli

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
)

func TestEvictedTurnGetsNoSecondSnapshot(t *testing.T) {
	turns := newTurnTable(&client.Client{})
	for index := range 2 * retainedTurnCount {
		_, err := turns.getSnapshot(strconv.Itoa(index))
		require.NoError(t, err)
	}
	require.Len(t, turns.snapshotByName, retainedTurnCount)
	_, err := turns.getSnapshot("0")
	require.Equal(t, apierror.LeaseExpired, apierror.GetReason(err))
}
