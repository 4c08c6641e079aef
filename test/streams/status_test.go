package streams_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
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

func TestStatusMarksTheSourceCheckpointsBeyondItsLimit(t *testing.T) {
	t.Parallel()
	const includedCount = limits.MaxStatusCheckpointBytes / limits.MaxSourceCheckpointBytes
	c := startCluster(t, cluster.Shape{OutboxNodeCount: 1})
	var appends errgroup.Group
	for index := range includedCount + 2 {
		appends.Go(func() error {
			producer, err := c.client.OpenProducer(c.ctx, fmt.Sprint("stream-", index))
			if err != nil {
				return err
			}
			defer producer.Close()
			_, err = producer.Append(c.ctx, nil, make([]byte, limits.MaxSourceCheckpointBytes))
			return err
		})
	}
	require.NoError(t, appends.Wait())
	var status *genpinv1.ClusterStatus
	c.waitUntil("the outbox node answers", func() bool {
		status, _ = c.client.GetStatus(c.ctx)
		return len(status.GetOutboxNodes()) > 0
	})
	require.Len(t, status.OutboxNodes[0].Streams, includedCount+2)
	for index, stream := range status.OutboxNodes[0].Streams {
		require.Equal(t, index >= includedCount, stream.IsSourceCheckpointOmitted)
		require.Equal(t, index >= includedCount, len(stream.SourceCheckpoint) == 0)
	}
}
