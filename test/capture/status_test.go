package capture_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestTransactionThatTheOutboxRefusesLeavesItsCauseAsTheStatus(t *testing.T) {
	c := startScores(t, scoresMapping)
	_, err := c.client.DropFromSchema(t.Context(), &genpinv1.DropFromSchemaRequest{FeatureGroups: []string{"risk"}})
	require.NoError(t, err)
	c.executeSQL("UPDATE scores SET score = 2")
	c.requireFailure("was dropped")
	state, err := c.client.GetStream(t.Context(), streamName)
	require.NoError(t, err)
	require.Regexp(t, "^stopped: .*was dropped", state.SourceStatus)
}
