package streams_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func (c *testCluster) appendAndReadText(text string) {
	receipt, err := c.client.Append(c.ctx, newNode("large", text))
	require.NoError(c.t, err)
	c.readNodeWhenPublished("other", receipt.SessionToken)
	c.waitUntil("the node is read", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
		defer cancel()
		response, err := c.client.GetContext(ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "large"}})
		require.True(c.t, err != nil || response.Walk.Start.Properties.Fields["text"].GetStringValue() == text)
		return err == nil
	})
}

func TestLargeGenerationCrossesASlowLink(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) { nodetest.ThrottleNode(t, config.ListOutboxNodes()[0]) })
	c.appendAndReadText(nodetest.NewIncompressibleText(7 * time.Second))
}

func TestLargeStoreResponseCrossesASlowLink(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) { nodetest.ThrottleNode(t, config.Stores.Graph.Replicas[0]) })
	c.appendAndReadText(nodetest.NewIncompressibleText(3 * time.Second))
}
