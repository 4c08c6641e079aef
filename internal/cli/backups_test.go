package cli

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// fakeLocation is the backup location of one or more outbox nodes.
type fakeLocation struct {
	outboxpb.UnimplementedBackupLocationServiceServer
	isMarked atomic.Bool
	err      error
}

func (l *fakeLocation) CheckMarker(
	context.Context, *outboxpb.CheckMarkerRequest,
) (*outboxpb.CheckMarkerResponse, error) {
	return &outboxpb.CheckMarkerResponse{IsMarked: l.isMarked.Load()}, l.err
}

func (l *fakeLocation) WriteMarker(
	context.Context, *outboxpb.WriteMarkerRequest,
) (*outboxpb.WriteMarkerResponse, error) {
	l.isMarked.Store(true)
	return &outboxpb.WriteMarkerResponse{}, nil
}

func TestOnlyALocationThatAllNodesShareIsMarkedWithoutAnError(t *testing.T) {
	for name, test := range map[string]struct {
		// locations has the location of each of three nodes that runs. The first is always "empty".
		locations     []string
		expectedError string
		expectsMarker bool
	}{
		"shared":             {[]string{"empty", "empty", "empty"}, "", true},
		"one node is down":   {[]string{"empty", "empty"}, "", true},
		"two nodes are down": {[]string{"empty"}, "a majority must", false},
		"missing mounts":     {[]string{"empty", "empty", "marked"}, "outbox-2 has the marker", false},
		"failing location":   {[]string{"empty", "empty", "failing"}, "nothing was changed", false},
		"separate locations": {[]string{"empty", "empty", "other"}, "that of outbox-2 is another one", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			locations := map[string]*fakeLocation{
				"empty":   {},
				"other":   {},
				"marked":  {},
				"failing": {err: apierror.New(apierror.OutboxUnavailable, "no answer")},
			}
			locations["marked"].isMarked.Store(true)
			config := nodetest.NewConfig(t, cluster.Shape{OutboxNodeCount: 3})
			for index, location := range test.locations {
				nodetest.StartServices(t, config, config.ListOutboxNodes()[index].Name, func(n *node.Node) {
					outboxpb.RegisterBackupLocationServiceServer(n.GRPC, locations[location])
				})
			}
			_, err := markBackupLocation(t.Context(), config)
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
			require.Equal(t, test.expectsMarker, locations["empty"].isMarked.Load())
		})
	}
}
