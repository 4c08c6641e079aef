package cli

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestRepeatedDrainWaitsWhileItsHostIsDisconnected(t *testing.T) {
	const store = genpinv1.Store_STORE_GRAPH
	arrival := &genpinv1.ShardMove{Store: store, Node: "new", Phase: genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_COPYING}
	leader := &genpinv1.CoordinatorStatus{Moves: []*genpinv1.ShardMove{arrival, {Store: genpinv1.Store_STORE_FEATURE, Node: "feature"}}}
	request, unchanged := &genpinv1.MoveShardsRequest{From: []string{"old"}}, &genpinv1.MoveShardsResponse{Store: store}
	require.Equal(t, []*genpinv1.ShardMove{arrival}, listConcernedMoves(leader, request, unchanged))

	// A connected host that has no move has given all its shards up.
	leader.Hosts = []*genpinv1.HostStatus{{Node: "old", Store: store}}
	require.Empty(t, listConcernedMoves(leader, request, unchanged))
}

// returningSiblingServer accepts a drain of the disconnected host "old". Its sibling is ready from the seventh status on.
type returningSiblingServer struct {
	genpinv1.UnimplementedAdminServiceServer
	changes     []*genpinv1.PlacementChange
	statusCount atomic.Int64
}

func (s *returningSiblingServer) MoveShards(context.Context, *genpinv1.MoveShardsRequest) (*genpinv1.MoveShardsResponse, error) {
	return &genpinv1.MoveShardsResponse{Store: genpinv1.Store_STORE_GRAPH, PlacementVersion: 1, Changes: s.changes}, nil
}

func (s *returningSiblingServer) GetStatus(context.Context, *genpinv1.GetStatusRequest) (*genpinv1.ClusterStatus, error) {
	statusCount := s.statusCount.Add(1)
	report := &genpinv1.ReplicaReport{
		Identity: &genpinv1.ReplicaIdentity{Store: genpinv1.Store_STORE_GRAPH, Node: "sibling"},
		Phase:    genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING, Floor: 5, DurableGeneration: 9,
	}
	sibling := &genpinv1.ReplicaStatus{Report: report, IsConnected: true, IsInSync: true}
	publication := &genpinv1.Publication{Floor: 5, PublishedGeneration: 9}
	switch statusCount {
	case 1:
		sibling.IsConnected = false
	case 2:
		sibling.IsInSync = false
	case 3:
		report.Phase = genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING
	case 4:
		report.DurableGeneration--
	case 5:
		report.Floor++
	case 6:
		publication = &genpinv1.Publication{}
	}
	leader := &genpinv1.CoordinatorStatus{Publication: publication, PlacementVersion: 1, Replicas: []*genpinv1.ReplicaStatus{sibling}}
	if sibling.IsConnected {
		leader.Hosts = []*genpinv1.HostStatus{{Node: "sibling", Shards: []uint32{0}}}
	}
	return &genpinv1.ClusterStatus{Coordinators: []*genpinv1.CoordinatorStatus{leader}}, nil
}

func TestDrainOfADisconnectedHostWaitsForAnotherReplica(t *testing.T) {
	for name, changes := range map[string][]*genpinv1.PlacementChange{"first": {{From: []string{"old"}}}, "repeated": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := &returningSiblingServer{changes: changes}
			exitCode, output := runDrain(t, server, "--without-replacement")
			require.Zero(t, exitCode, output)
			require.EqualValues(t, 7, server.statusCount.Load())
		})
	}
}

// runDrain drains the host "old" of the cluster that adminServer represents.
func runDrain(t *testing.T, adminServer genpinv1.AdminServiceServer, flags ...string) (exitCode int, output string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	genpinv1.RegisterAdminServiceServer(server, adminServer)
	go func() { _ = server.Serve(listener) }() // It returns at Stop.
	t.Cleanup(server.Stop)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var buffer bytes.Buffer
	exitCode = Run(ctx, append([]string{"shards", "drain", "old", "--gateway", listener.Addr().String()}, flags...), &bytes.Buffer{}, &buffer, &buffer)
	return exitCode, buffer.String()
}

// lostPlacementServer accepts a drain of "old" to "new", and then reports the placement from before it.
type lostPlacementServer struct {
	genpinv1.UnimplementedAdminServiceServer
	reportedVersion uint64
}

func (lostPlacementServer) MoveShards(context.Context, *genpinv1.MoveShardsRequest) (*genpinv1.MoveShardsResponse, error) {
	return &genpinv1.MoveShardsResponse{PlacementVersion: 1, Changes: []*genpinv1.PlacementChange{{From: []string{"old"}, To: []string{"new"}}}}, nil
}

func (c lostPlacementServer) GetStatus(context.Context, *genpinv1.GetStatusRequest) (*genpinv1.ClusterStatus, error) {
	return &genpinv1.ClusterStatus{Coordinators: []*genpinv1.CoordinatorStatus{{
		Publication: &genpinv1.Publication{}, PlacementVersion: c.reportedVersion,
		Hosts: []*genpinv1.HostStatus{{Node: "old", Shards: []uint32{0}}, {Node: "new"}},
	}}}, nil
}

func TestDrainFailsIfTheCoordinatorsLoseItsPlacement(t *testing.T) {
	for name, version := range map[string]uint64{"version reset": 0, "version reached again": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			exitCode, output := runDrain(t, lostPlacementServer{reportedVersion: version})
			require.Equal(t, 1, exitCode)
			require.Contains(t, output, "repeat the command")
		})
	}
}
