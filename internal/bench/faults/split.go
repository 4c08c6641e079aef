package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	splitPollInterval = 100 * time.Millisecond
	// splitTimeout replaces livenessTimeout, because a split takes as long as the store is large.
	splitTimeout = time.Hour
)

// splitStore records a split of the store of the nodes, and does not wait for its hosts.
func (e *execution) splitStore(ctx context.Context, a arguments) error {
	store := genpinv1.Store(slices.Index(cluster.StoreKinds, a.nodes[0][0].Store) + 1)
	if store == genpinv1.Store_STORE_UNSPECIFIED {
		return fmt.Errorf("the nodes are %q: expected store hosts", listNames(a.nodes[0]))
	}
	request := &genpinv1.SplitShardsRequest{Store: store}
	return wait.Poll(ctx, splitPollInterval, livenessTimeout, func() error {
		leader, err := e.getLeaderStatus(ctx, coordinatorGroup)
		if err != nil {
			return err
		}
		if request.ShardCount == 0 {
			request.ShardCount = 2 * leader.coordinator.FindStoreShards(store).GetShardCount()
		}
		return e.callNode(ctx, leader.spec, func(ctx context.Context, connection *grpc.ClientConn) error {
			_, err := genpinv1.NewPlacementServiceClient(connection).SplitShards(ctx, request)
			return err
		})
	})
}

// awaitSplits waits until every host reports, and has divided its shards.
func (e *execution) awaitSplits(ctx context.Context, _ arguments) error {
	return wait.Poll(ctx, splitPollInterval, splitTimeout, func() error {
		leader, err := e.getLeaderStatus(ctx, coordinatorGroup)
		if err != nil {
			return err
		}
		if moves := leader.coordinator.Moves; len(moves) > 0 {
			return fmt.Errorf("%d moves are left, such as {%v}", len(moves), moves[0])
		}
		for _, replica := range leader.coordinator.Replicas {
			if !replica.IsConnected {
				return fmt.Errorf("host %s does not report", replica.Report.Identity.Node)
			}
		}
		return nil
	})
}
