package simulation_test

import (
	"context"
	"testing"
	"time"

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

func TestDeposedLeaderReturnsNoOldStateForARepeatedChunk(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		connect := func(name string) genpinv1.AppendServiceClient {
			connection, err := c.Supervisor.Dialer.Dial(name)
			require.NoError(c.T, err)
			return genpinv1.NewAppendServiceClient(connection)
		}
		previous := waitForGroupLeader(c, "bulk", "", time.Second).name
		state, err := connect(previous).BeginBackfill(c.T.Context(), &genpinv1.BeginBackfillRequest{Store: genpinv1.Store_STORE_GRAPH, Name: "repeated"})
		require.NoError(c.T, err)
		stageChunk := func(ctx context.Context, name string, sequence uint64) (*genpinv1.BackfillState, error) {
			return connect(name).StageBackfillChunk(ctx, &genpinv1.BackfillChunk{
				Store: state.Store, BeginGeneration: state.BeginGeneration, Sequence: sequence,
				Events: []*genpinv1.Event{{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: "a", Type: "b"}}}},
			})
		}
		_, err = stageChunk(c.T.Context(), previous, 1)
		require.NoError(c.T, err)

		c.Pause(previous)
		successor := waitForGroupLeader(c, "bulk", previous, simulation.RecoveryTimeout).name
		c.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
			_, err := stageChunk(ctx, successor, 2)
			return err
		})
		c.Cut([]string{previous}, []string{"outbox"})
		c.Resume(previous)
		ctx, cancel := context.WithTimeout(c.T.Context(), 5*time.Second)
		defer cancel()
		repeated, err := stageChunk(ctx, previous, 1)
		require.Error(c.T, err, "the cut-off node returned {%v}", repeated)

		c.Heal()
		c.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) (err error) {
			repeated, err = stageChunk(ctx, previous, 1)
			return err
		})
		require.EqualValues(c.T, 3, repeated.NextSequence)
	})
}
