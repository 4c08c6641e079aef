package simulation_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/simulation"
)

func TestAdminCallsSucceedWhileCoordinatorsAreReplaced(t *testing.T) {
	runMembershipScenario(t, simulation.DefaultShape, func(c *lostMemberCluster) {
		c.requireService()
		ctx, stop := context.WithCancel(c.T.Context())
		var caller sync.WaitGroup
		defer caller.Wait()
		defer stop()
		// A new leader refuses this for a while, so the gateway's attempts span the removal of the previous one.
		request := &genpinv1.MoveShardsRequest{RebalancedStore: genpinv1.Store_STORE_GRAPH, DryRun: true}
		caller.Go(func() {
			for wait.Sleep(ctx, 5*time.Millisecond) == nil {
				if _, err := c.Client.MoveShards(ctx, request); ctx.Err() == nil && !assert.NoError(c.T, err) {
					return
				}
			}
		})
		// The later rounds remove leaders that the gateways' cluster file lacks.
		for index := range 8 {
			var leader string
			c.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
				status, err := c.Client.GetStatus(ctx)
				if leader = status.FindLeader().GetNode(); leader == "" {
					return fmt.Errorf("no coordinator leads: %w", err)
				}
				return nil
			})
			c.ReplaceMember(leader, fmt.Sprint("successor-", index), "")
		}
	})
}
