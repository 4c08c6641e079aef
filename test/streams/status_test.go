package streams_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

func TestStatusOmitsSourceCheckpointsOnlyOnRequest(t *testing.T) {
	c := startCluster(t, cluster.Shape{})
	producer := c.openProducer("orders")
	require.NoError(t, producer.Submit(c.ctx, []*genpinv1.Event{newNode("a", "text")}, []byte("offset-7"), nil))
	require.NoError(t, producer.Flush(c.ctx))
	findStream := func(status *genpinv1.ClusterStatus, _ error) *genpinv1.StreamState {
		for _, node := range status.GetOutboxNodes() {
			if len(node.Streams) > 0 {
				return node.Streams[0]
			}
		}
		return nil
	}
	var full, reduced *genpinv1.StreamState
	c.waitUntil("both calls list the stream", func() bool {
		full, reduced = findStream(c.client.GetStatus(c.ctx)), findStream(c.client.GetStatusWithoutCheckpoints(c.ctx))
		return full.GetNextSequence() == 2 && reduced.GetNextSequence() == 2
	})
	require.Equal(t, "offset-7", string(full.SourceCheckpoint))
	require.Empty(t, reduced.SourceCheckpoint)
}
