package smoke

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
)

func TestWorkersReportTheirReadsUnderTheirSites(t *testing.T) {
	options := newOptions(t, append(smallCluster, "shape.site_count=3", "shape.gateway_count=3", "shape.replica_count=3")...)
	config, err := cluster.NewLoopback(options.Profile.Shape, options.DataDirectory)
	require.NoError(t, err)
	defer config.ReleasePorts()
	config.InitialLoad = true
	processes := clustertest.NewSupervisor(t, config, supervisor.Options{})
	require.NoError(t, processes.StartAll())
	options.ConfigPath, options.HasDetails = processes.GetConfigPath(), true

	options.Site = "absent"
	_, err = runBenchmark(t, options)
	require.ErrorContains(t, err, `the worker's site is "absent"`)

	workers := []*cluster.Node{{}, {}}
	require.NoError(t, config.AssignPorts(workers))
	options.WorkerAddresses = cluster.ListAddresses(workers)
	var group errgroup.Group
	var results [2][]*bench.Result
	for index, site := range []string{"site-2", "site-0"} {
		worker := options
		worker.WorkerIndex, worker.Site = index, site
		group.Go(func() (err error) {
			results[index], err = runBenchmark(t, worker)
			return err
		})
	}
	require.NoError(t, group.Wait())
	result := results[0][0]
	requireClean(t, result)
	require.Positive(t, result.Sites["site-0"].DefaultReadP99Ms)
	require.Zero(t, result.Sites["site-1"])
	require.Positive(t, result.Sites["site-2"].DefaultReadP99Ms)
	require.Positive(t, result.SlowestAppendMs)
	require.GreaterOrEqual(t, result.SlowestAppendMs, result.Timeline[0].SlowestAppendMs)
	require.Positive(t, result.Timeline[0].SlowestAppendMs)
}
