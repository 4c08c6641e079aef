package restore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

// runBackfill begins and finishes a graph backfill, and returns its end generation.
func (c *testCluster) runBackfill(name string) uint64 {
	state, err := c.client.BeginBackfill(c.ctx, genpinv1.Store_STORE_GRAPH, name)
	require.NoError(c.t, err)
	state, err = c.client.EndBackfill(c.ctx, &genpinv1.EndBackfillRequest{Store: state.Store, BeginGeneration: state.BeginGeneration})
	require.NoError(c.t, err)
	return state.EndGeneration
}

func (c *testCluster) requireRefusedNames(names []string) {
	for _, name := range names {
		_, err := c.client.BeginBackfill(c.ctx, genpinv1.Store_STORE_GRAPH, name)
		require.Equal(c.t, apierror.BackfillEnded, apierror.GetReason(err), "name %q: %v", name, err)
	}
}

func TestRestoredClusterRefusesEarlierBackfillNames(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, useFrequentBackups)
	names := []string{"trimmed", "finished"}
	c.waitForArchive(c.runBackfill(names[0]))
	archived := c.waitForArchive(c.runBackfill(names[1])).GetEnd()
	writes := newModel().startLoad(c)
	c.waitUntil("the backfills' segments are removed", func() bool { return c.waitForArchive(archived)[0].After >= archived })
	writes.abandon()
	require.Len(t, c.listObjects(c.Config.ClusterID, "outbox-0", "*.names"), 1)

	for round := range 2 {
		open, err := c.client.BeginBackfill(c.ctx, genpinv1.Store_STORE_GRAPH, fmt.Sprint("open-", round))
		require.NoError(t, err)
		names = append(names, open.Name)
		c.waitForArchive(open.BeginGeneration)
		c.loseDisks()
		// The intermediate cluster never starts.
		c.runRestore(c.renameCluster(fmt.Sprint("intermediate-", round)))
		c.startRestored(c.runRestore(c.renameCluster(fmt.Sprint("restored-", round))))
		c.requireRefusedNames(names)
	}
	_, err := c.client.BeginBackfill(c.ctx, genpinv1.Store_STORE_FEATURE, names[0])
	require.NoError(t, err, "the name is unused in another store")
}

func TestRestoreTakesBackfillNamesFromTheCutsIfTheirObjectIsDamaged(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, useDefaults)
	c.runBackfill("first")
	c.waitForArchive(c.runBackfill("second"))
	c.loseDisks()
	for _, path := range c.listObjects(c.Config.ClusterID, "outbox-0", "*.names") {
		flipByte(t, path)
	}
	c.startRestored(c.runRestore(c.renameCluster("restored")))
	c.requireRefusedNames([]string{"first", "second"})
}
