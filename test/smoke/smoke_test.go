// Package smoke runs the benchmark's smoke profile against real processes.
package smoke

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/bench/profile"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/internal/testlog"
)

// smallCluster shortens the tests whose subject is the benchmark itself.
var smallCluster = []string{
	"customer_count=2000", "document_count=500", "large_account_count=1", "shape.graph_shard_count=2", "shape.replica_count=1",
}

func TestMain(m *testing.M) { clustertest.Main(m) }

func newOptions(t *testing.T, overrides ...string) bench.Options {
	// A slow test machine must not turn reads into errors.
	p, err := profile.Load("smoke", append([]string{"warm_up=500ms", "read_mix.timeout=1m"}, overrides...)...)
	require.NoError(t, err)
	return bench.Options{Profile: p, Duration: 2 * time.Second, Binary: clustertest.GetBinary(t), DataDirectory: t.TempDir(), Seed: testlog.DrawSeed(t), Logger: testlog.NewLogger(t)}
}

func runBenchmark(t *testing.T, options bench.Options) (results []*bench.Result, err error) {
	err = bench.Run(t.Context(), options, func(result *bench.Result) {
		t.Logf("%+v", *result)
		results = append(results, result)
	})
	return results, err
}

func requireClean(t *testing.T, result *bench.Result) {
	require.Empty(t, result.Violations)
	require.Empty(t, result.Errors)
	require.Zero(t, result.UncheckedReadCount)
	require.Positive(t, result.ReadsPerSecond)
	require.Positive(t, result.EventsPerSecond)
	require.Positive(t, result.ReadBackCount)
	require.Positive(t, result.BruteForceReadCount)
	require.Greater(t, float64(result.CheckedReadCount), result.ReadsPerSecond*result.DurationSeconds)
}

func TestReverseWalksAndMovingKeys(t *testing.T) {
	options := newOptions(t, "read_mix.reverse_share=0.5", "read_mix.moving_key_share=0.8")
	results, err := runBenchmark(t, options)
	require.NoError(t, err)
	requireClean(t, results[0])
}

func TestSmokeProfile(t *testing.T) {
	options := newOptions(t, "read_mix.bounded_share=0.05", "read_mix.max_staleness=1h", "read_mix.key_share=0.1")
	options.Duration = 4 * time.Second
	results, err := runBenchmark(t, options)
	require.NoError(t, err)
	requireClean(t, results[0])
}

func TestAssistantProfile(t *testing.T) {
	options := newOptions(t)
	var err error
	options.Profile, err = profile.Load("assistant", "customer_count=2000", "owner_count=500", "document_count=5000",
		"topic_count=100", "large_account_count=10", "large_account_rank_step=30", "reads_per_second=[300]",
		"events_per_second=500", "warm_up=500ms", "read_mix.timeout=1m")
	require.NoError(t, err)
	results, err := runBenchmark(t, options)
	require.NoError(t, err)
	requireClean(t, results[0])
}

func TestUnaryAndHTTPReadsAreChecked(t *testing.T) {
	for _, name := range []string{profile.InterfaceUnary, profile.InterfaceHTTP} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(t, append(smallCluster, "interface="+name, "reads_per_second=[100]", "events_per_second=200")...)
			options.Duration = time.Second
			results, err := runBenchmark(t, options)
			require.NoError(t, err)
			requireClean(t, results[0])
		})
	}
}

func TestBulkEdgesAndBackfillMatchModel(t *testing.T) {
	options := newOptions(t, smallCluster...)
	options.Fault = func(ctx context.Context, step *bench.Step) error {
		if _, err := step.AppendBulkEdges(ctx, 3000); err != nil {
			return err
		}
		state, err := step.RunBackfill(ctx, 8000)
		step.SetFigure("staged_event_count", float64(state.GetStagedEventCount()))
		return err
	}
	results, err := runBenchmark(t, options)
	require.NoError(t, err)
	requireClean(t, results[0])
	require.Equal(t, map[string]float64{"staged_event_count": 8000}, results[0].Figures)
}

func TestWriteUnknownToModelFailsRun(t *testing.T) {
	options := newOptions(t, smallCluster...)
	options.Duration = time.Second
	options.Fault = func(ctx context.Context, step *bench.Step) error {
		// No live event deletes a customer, and this one is too rarely written to be restored before the read.
		customer := step.Dataset.GetRankedCustomer(options.Profile.CustomerCount - 1)
		deletion := &genpinv1.DeleteNode{Id: source.NewKey(source.KindCustomer, customer, 0, 0).FormatID()}
		receipt, err := step.Client.Append(ctx, &genpinv1.Event{Change: &genpinv1.Event_DeleteNode{DeleteNode: deletion}})
		step.SendRead(bench.Read{Query: source.Query{Customer: customer}, SessionToken: receipt.GetSessionToken(), Timeout: time.Minute})
		return err
	}
	options.Seed = 1
	results, err := runBenchmark(t, options)
	require.ErrorContains(t, err, "violations")
	require.Positive(t, results[0].ViolationCount)
}

// throttleGraphStore makes graph shard 0 fall behind the other stores for the step's duration.
func throttleGraphStore(ctx context.Context, step *bench.Step) error {
	if _, err := step.Supervisor.SetFaults(ctx, "graph-0-0", &faultpb.SetFaultsRequest{ApplyRate: new(10.0)}); err != nil {
		return err
	}
	time.Sleep(step.Duration)
	_, err := step.Supervisor.SetFaults(ctx, "graph-0-0", &faultpb.SetFaultsRequest{ClearAll: true})
	return err
}

// The control must find mixed answers when a store lags, which the same load never gets from a gateway.
func TestControlFindsMixedAnswers(t *testing.T) {
	// The control does not batch, so with the race detector it needs a low rate to stay below its limit of reads in flight.
	options := newOptions(t, append(smallCluster, "cluster_settings.fault_injection=true", "reads_per_second=[50]")...)
	options.IsControl = true
	options.Fault = throttleGraphStore
	results, err := runBenchmark(t, options)
	require.NoError(t, err)
	require.Empty(t, results[0].Errors)
	require.Positive(t, *results[0].MixedAnswerCount)

	options.IsControl = false
	results, err = runBenchmark(t, options)
	require.NoError(t, err)
	requireClean(t, results[0])
}

func TestSeveralWorkersOverTLS(t *testing.T) {
	const workerCount = 3
	options := newOptions(t, append(smallCluster, "reads_per_second=[200,400]")...)
	config, err := cluster.NewLoopback(options.Profile.Shape, options.DataDirectory)
	require.NoError(t, err)
	defer config.ReleasePorts()
	config.InitialLoad = true
	config.Security = cluster.Security{TLSDirectory: filepath.Join(options.DataDirectory, "tls"), TokenFile: filepath.Join(options.DataDirectory, "tokens.yaml")}
	require.NoError(t, security.Generate(config, nil))
	processes := clustertest.NewSupervisor(t, config, supervisor.Options{})
	require.NoError(t, processes.StartAll())

	workers := []*cluster.Node{{}, {}, {}}
	require.NoError(t, config.AssignPorts(workers))
	options.ConfigPath, options.WorkerAddresses, options.HasDetails = processes.GetConfigPath(), cluster.ListAddresses(workers), true
	var group errgroup.Group
	var results [workerCount][]*bench.Result
	for index := range workerCount {
		worker := options
		worker.WorkerIndex = index
		group.Go(func() (err error) {
			results[index], err = runBenchmark(t, worker)
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Len(t, results[0], 2)
	for step, result := range results[0] {
		requireClean(t, result)
		require.Equal(t, workerCount, result.WorkerCount)
		require.Equal(t, result.CheckedReadCount, results[2][step].CheckedReadCount)
		require.GreaterOrEqual(t, len(result.Timeline), 2)
		require.Positive(t, result.RoundTripP99Ms)
		require.Len(t, result.UsageByNode, len(config.ListNodes()))
	}

	options.WorkerAddresses = nil
	_, err = runBenchmark(t, options)
	require.ErrorContains(t, err, "the benchmark needs a new cluster")
}
