package streams_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

func TestTransactionAboveTheHistoryBudgetIsPublished(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) {
		config.InitialLoad = true
		config.Stores.Graph.HistoryBudget = cluster.MiB
	})
	producer := c.openProducer("scores")
	c.stageVersion(producer, 1)
	require.NoError(t, producer.Commit(c.ctx, nil, nil))
	require.NoError(t, producer.Flush(c.ctx), "a closed cluster needs no coordinator for a commit")
	_, err := c.client.OpenCluster(c.ctx)
	require.NoError(t, err)
	defer c.startReaders(0)()
	c.stageVersion(producer, 2)
	c.startCommit(producer, 2)()
}
