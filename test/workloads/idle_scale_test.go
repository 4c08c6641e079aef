package workloads

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
)

// BenchmarkIdleScale measures the cores of clusters without load. Each host has one shard, and each shard three hosts.
func BenchmarkIdleScale(b *testing.B) {
	const settleDuration, measuredDuration = 8 * time.Second, 10 * time.Second
	for _, siteCount := range []int{0, 3} {
		for _, hostCount := range []int{48, 96, 192} {
			b.Run(fmt.Sprintf("sites=%d/hosts=%d", siteCount, hostCount), func(b *testing.B) {
				shardCount := hostCount / 3
				config, err := cluster.NewLoopback(cluster.Shape{
					SiteCount: siteCount, OutboxNodeCount: 3, PartitionCount: 1, CoordinatorCount: 3,
					GatewayCount: hostCount / 8, ReplicaCount: 3,
					FeatureShardCount: shardCount / 2, GraphShardCount: shardCount / 4, DocumentShardCount: shardCount / 4,
				}, b.TempDir())
				require.NoError(b, err)
				clustertest.Start(b, config, supervisor.Options{Binary: findBinary(b)})
				time.Sleep(settleDuration)
				startSeconds := map[*cluster.Node]float64{}
				startTimes := map[*cluster.Node]time.Time{}
				for _, spec := range config.ListNodes() {
					startSeconds[spec] = getCPUSeconds(b, []*cluster.Node{spec})
					startTimes[spec] = time.Now()
				}
				time.Sleep(measuredDuration)
				coresByUnit := map[string]float64{}
				for _, spec := range config.ListNodes() {
					seconds := getCPUSeconds(b, []*cluster.Node{spec}) - startSeconds[spec]
					cores := seconds / time.Since(startTimes[spec]).Seconds()
					coresByUnit["cores"] += cores
					coresByUnit[string(spec.Role)+"-cores"] += cores
				}
				b.ReportMetric(0, "ns/op")
				for unit, cores := range coresByUnit {
					b.ReportMetric(cores, unit)
				}
			})
		}
	}
}
