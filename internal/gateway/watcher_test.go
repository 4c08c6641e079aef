package gateway

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// resumingCoordinator confirms nothing, and remembers routes and a generation from before its restart.
type resumingCoordinator struct {
	*fakeCoordinator
	coordinatorpb.UnimplementedCoordinatorMemberServiceServer
}

func (resumingCoordinator) Confirm(stream genpinv1.CoordinatorService_ConfirmServer) error {
	<-stream.Context().Done()
	return stream.Context().Err()
}

func (c resumingCoordinator) GetLastPublication(context.Context, *coordinatorpb.GetLastPublicationRequest) (*genpinv1.PublicationUpdate, error) {
	host := c.config.GetStore(cluster.StoreKinds[0]).Replicas[0]
	route := &genpinv1.ReplicaRoute{Node: host.Name, Address: host.Address, Store: genpinv1.Store_STORE_FEATURE}
	return &genpinv1.PublicationUpdate{
		Publication: &genpinv1.Publication{HistoryId: 7, PublishedGeneration: 1},
		Routes:      &genpinv1.RouteTable{Replicas: []*genpinv1.ReplicaRoute{route}},
	}, nil
}

func (f *fixture) restartCoordinatorsAsResuming() {
	for index, member := range f.config.Coordinators {
		f.instances[member.Name].Stop()
		nodetest.StartServices(f.t, f.config, member.Name, func(n *node.Node) {
			coordinator := resumingCoordinator{fakeCoordinator: &fakeCoordinator{fixture: f, name: member.Name, index: index}}
			genpinv1.RegisterCoordinatorServiceServer(n.GRPC, coordinator)
			coordinatorpb.RegisterCoordinatorMemberServiceServer(n.GRPC, coordinator)
		})
	}
}

func TestRestartedGatewayNamesTheBlockerOfRestartedCoordinators(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.instances["gateway-0"].Stop()
		blocker := &genpinv1.PublicationBlocker{Store: genpinv1.Store_STORE_GRAPH, Shard: 2, Cause: "no replica is reporting"}
		f.update(func() { f.publication, f.leader = &genpinv1.Publication{HistoryId: 7, Blocker: blocker}, 1 })
		f.restartCoordinatorsAsResuming()
		nodetest.Start(t, f.config, "gateway-0", Run, nil)
		f.client = genpinv1.NewReadServiceClient(nodetest.Dial(t, f.config, "gateway-0"))
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		_, err := f.client.GetEndpoints(ctx, &genpinv1.GetEndpointsRequest{}, grpc.WaitForReady(true))
		require.NoError(t, err)

		requireError(t, f.readUntilErrorContains(blocker.Cause), apierror.CoordinatorUnavailable, apierror.KeyStore, "graph", apierror.KeyShard, "2")

		f.update(func() { f.leader = -1 })
		requireError(t, f.readUntilErrorContains("no majority"), apierror.CoordinatorUnavailable, apierror.KeyStore, "")
	})
}

func TestRunningGatewayNamesTheBlockerOfAnotherLeader(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		blocker := &genpinv1.PublicationBlocker{Store: genpinv1.Store_STORE_GRAPH, Shard: 2, Cause: "no replica is reporting"}
		f.restartCoordinatorsAsResuming()
		f.update(func() { f.leader = -1 })
		requireError(t, f.readUntilErrorContains("no majority"), apierror.CoordinatorUnavailable, apierror.KeyStore, "")
		f.update(func() { f.publication, f.leader = &genpinv1.Publication{HistoryId: 7, Blocker: blocker}, 1 })
		requireError(t, f.readUntilErrorContains(blocker.Cause), apierror.CoordinatorUnavailable, apierror.KeyStore, "graph", apierror.KeyShard, "2")
	})
}

func (f *fixture) readUntilErrorContains(expected string) (err error) {
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		if err = f.readUntilTimeout(newFullRequest()); err != nil && strings.Contains(err.Error(), expected) {
			break
		}
	}
	require.ErrorContains(f.t, err, expected)
	return err
}

func TestRememberedPublicationIsAppliedOnce(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.instances["gateway-0"].Stop()
		f.restartCoordinatorsAsResuming()
		updateCount, publicationCount := 0, 0
		queried := make(chan struct{})
		nodetest.StartServices(t, f.config, "gateway-0", func(n *node.Node) {
			defer close(queried)
			discovery := newRouteDiscovery(n, func(update *genpinv1.PublicationUpdate) {
				if update.Publication != nil {
					publicationCount++
				}
				updateCount++
			})
			for deadline := time.Now().Add(testTimeout); updateCount < 3 && time.Now().Before(deadline); {
				discovery.queryMember(t.Context(), discovery.node.GetMembers().Coordinators.ListMembers()[0])
			}
		})
		<-queried
		require.Equal(t, 3, updateCount)
		require.Equal(t, 1, publicationCount)
	})
}
