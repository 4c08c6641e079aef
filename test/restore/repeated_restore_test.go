package restore_test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/outbox/restore"
)

func TestRepeatedRestoreIsRefusedOnceItsSourceHasAdvanced(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, useDefaults)
	appendAndArchive := func() uint64 {
		receipt, err := c.client.Append(c.ctx, newNode("customer", "text"))
		require.NoError(t, err)
		c.waitForArchive(receipt.Generation)
		return receipt.Generation
	}
	appendAndArchive()
	sourceID, target := c.Config.ClusterID, *c.Config
	target.ClusterID = "rehearsal"
	_, err := restore.Run(c.ctx, &target, &restore.Options{SourceID: sourceID, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)

	generation := appendAndArchive()
	c.loseDisks()
	c.renameCluster(target.ClusterID)
	c.requireFailedRestore(sourceID, "put a new cluster_id")
	c.renameCluster("restored")
	require.GreaterOrEqual(t, c.runRestore(sourceID).RestoredGeneration, generation)
}
