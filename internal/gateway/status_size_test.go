package gateway

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// largeCheckpointOutbox has source checkpoints whose total size exceeds node.MaxMessageSize.
type largeCheckpointOutbox struct{ fakeOutbox }

func (largeCheckpointOutbox) GetOutboxStatus(_ context.Context, request *genpinv1.GetOutboxStatusRequest) (*genpinv1.OutboxStatus, error) {
	stream := &genpinv1.StreamState{NextSequence: 2}
	if !request.OmitSourceCheckpoints {
		stream.SourceCheckpoint = make([]byte, limits.MaxSourceCheckpointBytes)
	}
	return &genpinv1.OutboxStatus{Streams: slices.Repeat([]*genpinv1.StreamState{stream}, node.MaxMessageSize/limits.MaxSourceCheckpointBytes+1)}, nil
}

func TestStatusListsOutboxNodeWithLargeSourceCheckpoints(t *testing.T) {
	f := newFixture(t)
	nodetest.StartServices(t, f.config, "outbox-1", func(n *node.Node) { genpinv1.RegisterOutboxServiceServer(n.GRPC, largeCheckpointOutbox{}) })
	admin := genpinv1.NewAdminServiceClient(nodetest.Dial(t, f.config, "gateway-0"))
	// OpenCluster retries until the gateway is connected to outbox-1.
	_, err := admin.OpenCluster(t.Context(), &genpinv1.OpenClusterRequest{})
	require.NoError(t, err)
	status, err := admin.GetStatus(t.Context(), &genpinv1.GetStatusRequest{OmitSourceCheckpoints: true})
	require.NoError(t, err)
	require.Len(t, status.OutboxNodes, 1)

	status, err = admin.GetStatus(t.Context(), &genpinv1.GetStatusRequest{}, grpc.MaxCallRecvMsgSize(2*node.MaxMessageSize))
	require.NoError(t, err)
	if reason, isUnreachable := status.UnreachableNodes["outbox-1"]; isUnreachable {
		t.Skipf("expected failure (K422): the running node outbox-1 is listed as unreachable: %s", reason)
	}
	require.Len(t, status.OutboxNodes, 1)
}
