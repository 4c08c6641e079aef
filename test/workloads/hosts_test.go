package workloads

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
)

// BenchmarkHost times the restart of a host with 12 shards from its own disk, and the move of all of them to a new
// host. The rates count the bytes that genpin status shows. Set GOMAXPROCS to the cores that a host would have.
func BenchmarkHost(b *testing.B) {
	c := startLoadedCluster(b, "customer_count=500000", "document_count=1000",
		"shape={feature_shard_count: 12, feature_shards_per_host: 12, graph_shard_count: 12, graph_shards_per_host: 12}")
	for _, store := range []string{"feature", "graph"} {
		name := store + "-0-0"
		mebibytes := float64(c.waitForHost(b, name).ByteCount) / (1 << 20)
		b.Run(store+"/restart", func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, c.Restart(name))
				require.NoError(b, c.WaitUntilServing(b.Context(), name))
			}
			b.ReportMetric(mebibytes, "MiB")
			b.ReportMetric(mebibytes*float64(b.N)/b.Elapsed().Seconds(), "MiB/s")
		})
		hosts := []string{name, store + "-spare"}
		clustertest.StartSpareHosts(b, c.Supervisor, hosts[1])
		c.waitForHost(b, hosts[1])
		b.Run(store+"/move", func(b *testing.B) {
			for b.Loop() {
				clustertest.RunCommand(b, c.binary, c.Supervisor, "", "shards", "drain", hosts[0], "--to", hosts[1])
				slices.Reverse(hosts)
			}
			b.ReportMetric(mebibytes*float64(b.N)/b.Elapsed().Seconds(), "MiB/s")
		})
	}
}

func (c *testCluster) waitForHost(b *testing.B, name string) (found *genpinv1.HostStatus) {
	require.Eventually(b, func() bool {
		status, _ := c.client.GetStatus(b.Context())
		for _, coordinator := range status.GetCoordinators() {
			for _, host := range coordinator.Hosts {
				if host.Node == name {
					found = host
				}
			}
		}
		return found != nil
	}, time.Minute, 10*time.Millisecond)
	return found
}
