package bench

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"log/slog"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/bench/profile"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
)

var (
	restoreProfile = flag.String("restore-profile", "smoke", "the profile of BenchmarkRestore")
	restoreBinary  = flag.String("restore-binary", "", "the genpin binary of BenchmarkRestore, which otherwise builds one")
)

const (
	restoreTimeout         = 10 * time.Minute
	restoreReadConcurrency = 256
	// One customer's read in restoreSearchPeriod includes a search.
	restoreSearchPeriod = 10
)

var errRestoreChecked = errors.New("the restored cluster was checked")

// BenchmarkRestore loses every disk of a cluster during a profile's writes, restores it from the backup location, and
// compares every customer with the model at the restored generation. Run it with -benchtime 1x. Arguments after
// the flags replace keys of the profile.
func BenchmarkRestore(b *testing.B) {
	binary := *restoreBinary
	if binary == "" {
		var err error
		binary, err = supervisor.BuildBinary(b.Context(), b.TempDir())
		require.NoError(b, err)
	}
	// The margin keeps the restored generation in the model until the comparison ends.
	overrides := []string{"reads_per_second=[500]", "cluster_settings={margin: 30m, checkpoint: {interval: 1m}}"}
	workload, err := profile.Load(*restoreProfile, append(overrides, flag.Args()...)...)
	require.NoError(b, err)
	ctx, cancel := context.WithCancelCause(b.Context())
	err = Run(ctx, Options{
		Profile: workload, Duration: time.Second, Binary: binary, DataDirectory: b.TempDir(), Logger: slog.Default(),
		Fault: func(ctx context.Context, step *Step) error {
			loseCluster(ctx, b, step)
			restored, generation := restoreCluster(ctx, b, step, binary)
			compareRestoredCluster(ctx, b, step, restored, generation)
			cancel(errRestoreChecked)
			return nil
		},
	}, func(*Result) {})
	require.ErrorIs(b, err, errRestoreChecked)
}

// loseCluster waits until the archive no longer has the initial load, which the restore must then take from backups.
func loseCluster(ctx context.Context, b *testing.B, step *Step) {
	loadedGeneration := step.run.checker.GetAcknowledgedGeneration()
	require.True(b, waitUntil(ctx, restoreTimeout, func() bool {
		status, _ := step.Client.GetStatus(ctx)
		return len(status.GetOutboxNodes()) > 0 && status.OutboxNodes[0].TrimmedGeneration >= loadedGeneration
	}), "every shard has two backups")
	step.allowsExits.Store(true)
	for _, spec := range step.Config.ListNodes() {
		require.NoError(b, step.Supervisor.Kill(spec.Name))
	}
	for _, spec := range step.Config.ListNodes() {
		require.NoError(b, os.RemoveAll(step.Supervisor.GetDataDirectory(spec.Name)))
	}
}

// restoreCluster returns a client of a cluster on other ports, and the generation of the lost one that it has.
func restoreCluster(ctx context.Context, b *testing.B, step *Step, binary string) (*client.Client, uint64) {
	directory := b.TempDir()
	config, err := cluster.NewLoopback(step.Dataset.Profile.Shape, directory)
	require.NoError(b, err)
	b.Cleanup(config.ReleasePorts)
	config.ClusterID = "restored"
	config.BackupURL = step.Config.BackupURL
	nodes, err := supervisor.New(config, supervisor.Options{Binary: binary, Directory: directory})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, nodes.Close()) })

	startTime := time.Now()
	output, err := exec.CommandContext(ctx, binary, "restore", "--json", "--config", nodes.GetConfigPath(), "--from", step.Config.ClusterID).Output()
	require.NoError(b, err, "%s", output)
	b.ReportMetric(time.Since(startTime).Seconds(), "copy-s")
	var result struct {
		Generation uint64 `json:"restored_generation,string"`
	}
	require.NoError(b, json.Unmarshal(output, &result))
	b.ReportMetric(float64(step.run.checker.GetAcknowledgedGeneration()-result.Generation), "lost-generations")

	require.NoError(b, nodes.StartAll())
	restored, err := client.New(client.Options{Gateways: cluster.ListAddresses(config.Gateways)})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, restored.Close()) })
	require.True(b, waitUntil(ctx, restoreTimeout, func() bool {
		_, err := restored.GetContext(ctx, step.Dataset.BuildRequest(source.Query{HasFeatures: true, HasDocuments: true}))
		return err == nil
	}), "a read succeeds")
	b.ReportMetric(time.Since(startTime).Seconds(), "first-read-s")
	require.NoError(b, nodes.WaitUntilServing(ctx))
	return restored, result.Generation
}

func compareRestoredCluster(ctx context.Context, b *testing.B, step *Step, restored *client.Client, generation uint64) {
	checker := step.run.checker
	require.Empty(b, checker.TakeReport().Violations, "before the loss")
	checkQuery := func(query source.Query) error {
		request := step.Dataset.BuildRequest(query)
		for {
			response, err := restored.GetContext(ctx, request)
			if err != nil {
				return err
			}
			response.Generation = generation
			encoded, err := response.MarshalVT()
			if err != nil {
				return err
			}
			checker.RecordUnpinnedAnswer(query, encoded, 0)
			if response.Walk.GetNextPageToken() == "" {
				return nil
			}
			query = query.GetNextPage(len(response.Walk.Steps))
			request = step.Dataset.BuildRequest(query)
			request.LeaseToken = response.LeaseToken
			request.Walk.PageToken = response.Walk.NextPageToken
		}
	}
	customerCount := int64(step.Dataset.Profile.CustomerCount)
	var takenCount atomic.Int64
	var readers errgroup.Group
	for reader := range restoreReadConcurrency {
		random := step.Dataset.NewRandom(uint64(reader), 0)
		readers.Go(func() (err error) {
			for customer := takenCount.Add(1) - 1; customer < customerCount && err == nil; customer = takenCount.Add(1) - 1 {
				query := step.Dataset.DrawQuery(&random)
				query.Customer = uint32(customer)
				query.HasDocuments = customer%restoreSearchPeriod == 0
				err = checkQuery(query)
			}
			return err
		})
	}
	require.NoError(b, readers.Wait())
	report := checker.TakeReport()
	require.Empty(b, report.Violations)
	require.Zero(b, report.UncheckedCount)
	require.GreaterOrEqual(b, int64(report.CheckedCount), customerCount)
	b.ReportMetric(float64(report.CheckedCount), "answers")
	b.ReportMetric(float64(report.BruteForceCount), "brute-force-searches")
}
