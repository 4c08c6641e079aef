package simulation_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/test/simulation"
)

// The simulated clock stays at the deadline until the request has ended or waits again.
func TestChunkWithoutItsPredecessorIsRefusedAtTheDeadline(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		connection, err := c.Supervisor.Dialer.Dial("outbox-0")
		require.NoError(c.T, err)
		outbox := genpinv1.NewAppendServiceClient(connection)
		var state *genpinv1.BackfillState
		c.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) (err error) {
			state, err = outbox.BeginBackfill(ctx, &genpinv1.BeginBackfillRequest{Store: genpinv1.Store_STORE_GRAPH, Name: "gap"})
			return err
		})
		_, err = outbox.StageBackfillChunk(c.T.Context(), &genpinv1.BackfillChunk{
			Store: state.Store, BeginGeneration: state.BeginGeneration, Sequence: 2,
			Events: []*genpinv1.Event{{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: "a", Type: "b"}}}},
		})
		require.Equal(c.T, apierror.SequenceGap, apierror.GetReason(err), "%v", err)
	})
}
