package workloads

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
)

// BenchmarkIdleSites measures the CPU use of three sites without load, with a gateway for every eight hosts. It needs Linux.
func BenchmarkIdleSites(b *testing.B) {
	const siteCount, settleDuration, measuredDuration = 3, 10 * time.Second, 10 * time.Second
	for _, hostCount := range []int{48, 96, 192} {
		b.Run(fmt.Sprint("hosts=", hostCount), func(b *testing.B) {
			shardCount := hostCount / siteCount
			shape := cluster.Shape{
				SiteCount: siteCount, OutboxNodeCount: siteCount, CoordinatorCount: siteCount, ReplicaCount: siteCount,
				PartitionCount: 1, GatewayCount: hostCount / 8,
				FeatureShardCount: shardCount / 2, GraphShardCount: shardCount / 4, DocumentShardCount: shardCount / 4,
			}
			directory := b.TempDir()
			config, err := cluster.NewLoopback(shape, directory)
			require.NoError(b, err)
			processes := clustertest.Start(b, config, supervisor.Options{Binary: findBinary(b), Directory: directory})
			time.Sleep(settleDuration)
			startSeconds := sumCPUSecondsByRole(b, processes)
			time.Sleep(measuredDuration)
			var totalCores float64
			for role, seconds := range sumCPUSecondsByRole(b, processes) {
				cores := (seconds - startSeconds[role]) / measuredDuration.Seconds()
				b.ReportMetric(cores, string(role)+"-cores")
				totalCores += cores
			}
			b.ReportMetric(totalCores, "cores")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// sumCPUSecondsByRole reads /proc, because a scrape of each node would cost more than its idle time.
func sumCPUSecondsByRole(b *testing.B, processes *supervisor.Supervisor) map[cluster.Role]float64 {
	sums := map[cluster.Role]float64{}
	for _, spec := range processes.Config.ListNodes() {
		process, err := procfs.NewProc(processes.GetPID(spec.Name))
		require.NoError(b, err)
		status, err := process.Stat()
		require.NoError(b, err)
		sums[spec.Role] += status.CPUTime()
	}
	return sums
}
