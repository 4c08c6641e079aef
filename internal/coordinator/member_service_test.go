package coordinator

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	fixedHistoryID  = 7
	fixedGeneration = 5
)

type fixedOutbox struct {
	genpinv1.UnimplementedOutboxServiceServer
}

func (fixedOutbox) SyncHead(context.Context, *genpinv1.SyncHeadRequest) (*genpinv1.SyncHeadResponse, error) {
	return &genpinv1.SyncHeadResponse{HistoryId: fixedHistoryID, HeadGeneration: fixedGeneration, OpenGeneration: 1}, nil
}

// reportFixedProgress answers every directive of member with a report, and calls again after a refusal.
func reportFixedProgress(ctx context.Context, member genpinv1.CoordinatorServiceClient, store genpinv1.Store) {
	report := &genpinv1.ReplicaReport{
		Identity:  &genpinv1.ReplicaIdentity{Node: store.String(), Store: store},
		HistoryId: fixedHistoryID, DurableGeneration: fixedGeneration, Phase: genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING,
	}
	for wait.Sleep(ctx, 20*time.Millisecond) == nil {
		stream, err := member.ReportProgress(ctx)
		for err == nil {
			_ = stream.Send(report) // Recv returns the failure.
			_, err = stream.Recv()
		}
	}
}

func TestFollowerWithoutMajorityReturnsTheLastPublication(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) { checkLastPublicationOfSurvivor(t, false) })
}

func TestLeaderWithoutMajorityReturnsTheLastPublication(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) { checkLastPublicationOfSurvivor(t, true) })
}

// checkLastPublicationOfSurvivor stops two of three coordinators as soon as the third knows the publication and its routes.
func checkLastPublicationOfSurvivor(t *testing.T, isSurvivorLeader bool) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config := nodetest.NewConfig(t, cluster.Shape{CoordinatorCount: 3})
	nodetest.StartServices(t, config, config.Outbox.Sets[0].Nodes[0].Name, func(n *node.Node) {
		genpinv1.RegisterOutboxServiceServer(n.GRPC, fixedOutbox{})
	})
	var instances []*nodetest.Instance
	var clients []genpinv1.CoordinatorServiceClient
	for _, spec := range config.Coordinators {
		instances = append(instances, nodetest.Start(t, config, spec.Name, Run, nil))
		clients = append(clients, genpinv1.NewCoordinatorServiceClient(nodetest.Dial(t, config, spec.Name)))
		for store := range getShardCounts(config) {
			go reportFixedProgress(ctx, genpinv1.NewCoordinatorServiceClient(nodetest.Dial(t, config, spec.Name)), store)
		}
	}
	var survivorIndex int
	require.Eventually(t, func() bool {
		survivorIndex = slices.IndexFunc(clients, func(client genpinv1.CoordinatorServiceClient) bool {
			status, _ := client.GetCoordinatorStatus(ctx, &genpinv1.GetCoordinatorStatusRequest{})
			return status.GetGroup().GetIsLeader()
		})
		return survivorIndex >= 0
	}, time.Minute, 20*time.Millisecond)
	if !isSurvivorLeader {
		survivorIndex = (survivorIndex + 2) % len(instances)
	}
	survivor := coordinatorpb.NewCoordinatorMemberServiceClient(nodetest.Dial(t, config, config.Coordinators[survivorIndex].Name))
	hasPublication := func() bool {
		update, _ := survivor.GetLastPublication(ctx, &coordinatorpb.GetLastPublicationRequest{})
		return update.GetPublication().GetPublishedGeneration() == fixedGeneration && len(update.GetRoutes().GetReplicas()) == 3
	}
	require.Eventually(t, hasPublication, time.Minute, 20*time.Millisecond)
	for _, instance := range slices.Delete(instances, survivorIndex, survivorIndex+1) {
		instance.Stop()
	}
	time.Sleep(2 * routeCopyInterval)
	require.True(t, hasPublication())
}

func TestMergeRoutesKeepsOnlyShardsWithoutCurrentRoutes(t *testing.T) {
	moved := &genpinv1.ReplicaRoute{Node: "old", Shard: 0}
	silent := &genpinv1.ReplicaRoute{Node: "old", Shard: 1}
	current := &genpinv1.ReplicaRoute{Node: "new", Shard: 0}
	earlier := &genpinv1.RouteTable{Replicas: []*genpinv1.ReplicaRoute{moved, silent}}
	merged := coordinatorpb.MergeRoutes(earlier, &genpinv1.RouteTable{Replicas: []*genpinv1.ReplicaRoute{current}})
	require.Equal(t, []*genpinv1.ReplicaRoute{current, silent}, merged.Replicas)
}

func TestLeaderFetchesItsOwnRoutesWithoutDialing(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		config := nodetest.NewConfig(t, cluster.Shape{})
		name, route := config.Coordinators[0].Name, &genpinv1.ReplicaRoute{Node: "host"}
		// The service is not registered, so a call to the node's address fails.
		nodetest.StartServices(t, config, name, func(n *node.Node) {
			member := &memberService{coordinator: &coordinator{node: n, stateMachine: &stateMachine{}}}
			member.lastRoutes.Store(&genpinv1.RouteTable{Replicas: []*genpinv1.ReplicaRoute{route}})
			update, err := member.fetchLastPublication(t.Context(), name)
			assert.NoError(t, err)
			assert.Equal(t, []*genpinv1.ReplicaRoute{route}, update.GetRoutes().GetReplicas())
		})
	})
}
