package node_test

import (
	"context"
	"io"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// watchHealth opens a stream with headers on a new connection, and receives its first message.
func watchHealth(
	ctx context.Context, t *testing.T, address string, headers ...string,
) (grpc_health_v1.Health_WatchClient, error) {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	stream, err := grpc_health_v1.NewHealthClient(connection).Watch(
		metadata.AppendToOutgoingContext(ctx, headers...), &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	_, err = stream.Recv()
	return stream, err
}

func TestRaisedFormatVersionExcludesOutdatedNodes(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{PartitionCount: 1})
	host := nodetest.StartServices(t, config, "graph-0-0", func(*node.Node) {})
	layout := url.Values{
		"partition_count": {"1"}, "outbox_set_count": {"1"}, "coordinators": {"coordinator-0"}, "outbox_members": {"outbox-0"},
		"feature_shard_count": {"1"}, "graph_shard_count": {"1"}, "document_shard_count": {"1"},
	}.Encode()
	watchAsOutdatedNode := func(ctx context.Context, name string) (grpc_health_v1.Health_WatchClient, error) {
		return watchHealth(ctx, t, host.Spec.Address, "genpin-caller", name, "genpin-layout", layout)
	}
	currentNode := nodetest.StartServices(t, config, "outbox-0", func(*node.Node) {})
	connection, err := currentNode.Dial("graph-0-0")
	require.NoError(t, err)
	listOutdatedCallers := func() []string {
		support, err := genpinv1.NewFormatServiceClient(connection).GetFormatSupport(t.Context(), &genpinv1.GetFormatSupportRequest{})
		require.NoError(t, err)
		require.Equal(t, format.Current, support.FormatVersion)
		return support.OutdatedCallers
	}

	_, err = watchHealth(t.Context(), t, host.Spec.Address, "genpin-caller", "first-release")
	require.ErrorContains(t, err, `node "first-release" runs a release before 1f8b8a7`)

	stoppedContext, stop := context.WithCancel(t.Context())
	defer stop()
	_, err = watchAsOutdatedNode(stoppedContext, "stopped")
	require.NoError(t, err)
	running, err := watchAsOutdatedNode(t.Context(), "running")
	require.NoError(t, err)
	require.Equal(t, []string{"running", "stopped"}, listOutdatedCallers())
	stop()
	require.Eventually(t, func() bool { return len(listOutdatedCallers()) == 1 }, testTimeout, time.Millisecond)

	host.RaiseFormatVersion(format.V4)
	host.RaiseFormatVersion(0)
	_, err = running.Recv()
	require.Error(t, err, "the open stream must end")
	require.NotErrorIs(t, err, io.EOF)
	_, err = watchAsOutdatedNode(t.Context(), "late")
	require.Equal(t, apierror.IdentityMismatch, apierror.GetReason(err))
	require.ErrorContains(t, err, `node "late" supports format version 3, but the cluster has format version 4`)
	_, err = watchHealth(t.Context(), t, host.Spec.Address)
	require.NoError(t, err, "a client sends no format version")
	require.Eventually(t, func() bool { return len(listOutdatedCallers()) == 0 }, testTimeout, time.Millisecond)
}
