package growth

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/postgrestest"
)

// TestSplitFailsNoRead has one replica of each shard and each engine, so no sibling can hide a failure of a host.
func TestSplitFailsNoRead(t *testing.T) {
	database := postgrestest.Start(t)
	runUnderLoad(t, func(m mover) {
		require.Contains(t, m.runCommand("shards", "split", "feature"), "The feature store has")
		require.Contains(t, m.runCommand("shards", "split", "graph"), "The graph store has 12 shards")
		require.Contains(t, m.runCommand("shards", "split", "graph", "--shard-count", "12"), "The graph store has 12 shards")
		require.Contains(t, m.runCommand("shards", "split", "document"), "The document store has")

		// The new host's cluster file has the first shard count, and its shards are halves of different initial ones.
		clustertest.StartSpareHosts(t, m.step.Supervisor, "document-a")
		m.waitForLeader("document-a reports", func(leader *genpinv1.CoordinatorStatus) bool {
			return slices.ContainsFunc(leader.Hosts, func(host *genpinv1.HostStatus) bool { return host.Node == "document-a" })
		})
		m.runCommand("shards", "move", "1", "2", "--from", "document-0-0", "--to", "document-a")
		require.Regexp(t, `document-a +document +1-2 `, m.runCommand("status"))
		acknowledged, _ := m.step.GetGenerations()
		m.waitForLeader("publication continues", func(leader *genpinv1.CoordinatorStatus) bool {
			return leader.Publication.PublishedGeneration > acknowledged+50
		})
	}, "shape.replica_count=1", "cluster_settings.stores.graph.engine=disk",
		"cluster_settings.stores.feature.engine=postgres", "cluster_settings.stores.feature.postgres_url="+database.URL)
}
