// Package growth changes the membership of a live cluster under checked load. Only the new nodes get the changed
// cluster file, and no running node is restarted.
package growth

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/bench/profile"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/offheap"
	"github.com/bilmora/genpin/internal/testlog"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/simulation"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
	// The shards start with one replica each, so that stopping it leaves only the new one to answer.
	movedReplica    = "graph-0-0"
	replacedReplica = "feature-0-0"
	addedReplica    = "feature-0-1"
	addedGateway    = "gateway-added"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestGrowthFailsNoRead(t *testing.T) {
	t.Run("simulated", func(t *testing.T) {
		simulation.RunOnPlatform(t, 1, func(t *testing.T, platform *simulation.Platform) {
			checkGrowth(t, bench.Options{Platform: platform, DataDirectory: platform.Directory, Seed: testlog.DrawSeed(t)})
		})
	})
	// With the race detector the load needs several cores, and a gateway that lacks them must refuse reads.
	if !offheap.IsRaceEnabled {
		t.Run("processes", func(t *testing.T) {
			checkGrowth(t, bench.Options{Binary: clustertest.GetBinary(t), DataDirectory: t.TempDir(), Seed: testlog.DrawSeed(t)})
		})
	}
}

// checkGrowth needs Seed, DataDirectory, and Binary or Platform in options.
func checkGrowth(t *testing.T, options bench.Options) {
	p, err := profile.Load("smoke", "warm_up=500ms", "read_mix.timeout=1m", "customer_count=2000", "document_count=500",
		"large_account_count=1", "shape.graph_shard_count=2", "shape.replica_count=1")
	require.NoError(t, err)
	options.Profile = p
	options.Duration = time.Second
	options.Logger = testlog.NewLogger(t)
	// The added replicas write backups there until the test ends.
	options.KeepsData = true
	options.Fault = func(ctx context.Context, step *bench.Step) error {
		ctx, cancel := context.WithTimeout(ctx, waitTimeout)
		defer cancel()
		grown := newGrownSupervisor(t, step, options.Binary)
		for _, names := range [][2]string{{addedReplica, replacedReplica}, {movedReplica + "-moved", movedReplica}} {
			if err := replaceReplica(ctx, step, grown, names[0], names[1]); err != nil {
				return err
			}
		}
		return readThroughNewGateway(ctx, step, grown)
	}
	var result *bench.Result
	require.NoError(t, bench.Run(t.Context(), options, func(reported *bench.Result) { result = reported }))
	require.Empty(t, result.Errors)
	require.Zero(t, result.UncheckedReadCount)
	require.Positive(t, result.ReadBackCount)
}

// newGrownSupervisor writes the changed cluster file. It starts no node.
func newGrownSupervisor(t *testing.T, step *bench.Step, binary string) *supervisor.Supervisor {
	config, err := cluster.Load(step.Supervisor.GetConfigPath())
	require.NoError(t, err)
	gateway, added, moved := &cluster.Node{Name: addedGateway}, &cluster.Node{Name: addedReplica}, config.FindNode(movedReplica)
	added.Shards = config.FindNode(replacedReplica).Shards
	moved.Name += "-moved"
	config.Gateways = append(config.Gateways, gateway)
	config.Stores.Feature.Replicas = append(config.Stores.Feature.Replicas, added)
	for _, spec := range []*cluster.Node{gateway, added, moved} {
		require.NoError(t, step.Supervisor.Platform.AddMachine(config, spec))
	}
	t.Cleanup(config.ReleasePorts)
	directory := t.TempDir()
	path := filepath.Join(directory, supervisor.ConfigFileName)
	config.DataDirectory = filepath.Join(directory, "data")
	require.NoError(t, config.Save(path))
	config, err = cluster.Load(path)
	require.NoError(t, err)
	grown, err := supervisor.New(config, supervisor.Options{Platform: step.Supervisor.Platform, Binary: binary, Directory: directory, ConfigPath: path})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, grown.Close()) })
	return grown
}

// replaceReplica starts newName, stops oldName once all shards of newName are in sync, and waits for a later publication.
func replaceReplica(ctx context.Context, step *bench.Step, grown *supervisor.Supervisor, newName, oldName string) error {
	if err := grown.Start(newName); err != nil {
		return err
	}
	err := waitUntil(ctx, newName+" is in sync", func() bool {
		status, _ := step.Client.GetStatus(ctx)
		return slices.ContainsFunc(status.GetCoordinators(), func(coordinator *genpinv1.CoordinatorStatus) bool {
			inSyncShardCount := 0
			for _, replica := range coordinator.Replicas {
				if replica.IsInSync && replica.Report.GetIdentity().GetNode() == newName {
					inSyncShardCount++
				}
			}
			return inSyncShardCount == len(grown.Config.FindNode(newName).Shards)
		})
	})
	if err := errors.Join(err, step.Supervisor.Stop(oldName)); err != nil {
		return err
	}
	acknowledged, _ := step.GetGenerations()
	return waitUntil(ctx, "publication continues without "+oldName, func() bool {
		_, published := step.GetGenerations()
		return published > acknowledged+10
	})
}

// readThroughNewGateway expects the new gateway to give the answers of the old ones on their leases.
func readThroughNewGateway(ctx context.Context, step *bench.Step, grown *supervisor.Supervisor) error {
	if err := errors.Join(grown.Start(addedGateway), grown.WaitUntilServing(ctx, addedGateway)); err != nil {
		return err
	}
	newClient, err := client.New(client.Options{Gateways: []string{grown.Config.FindNode(addedGateway).Address}, Dial: grown.Platform.Dial})
	if err != nil {
		return err
	}
	defer newClient.Close()
	for rank := range 20 {
		request := step.Dataset.BuildRequest(source.Query{Customer: step.Dataset.GetRankedCustomer(rank), HasFeatures: true, HasDocuments: true})
		expected, err := step.Client.GetContext(ctx, request)
		if err != nil {
			return err
		}
		request.LeaseToken = expected.LeaseToken
		actual, err := newClient.GetContext(ctx, request)
		if err != nil {
			return err
		}
		if !proto.Equal(extractData(expected), extractData(actual)) {
			return fmt.Errorf("%s answered %v: expected %v", addedGateway, actual, expected)
		}
	}
	return nil
}

func extractData(response *genpinv1.GetContextResponse) proto.Message {
	return &genpinv1.GetContextResponse{
		Generation: response.Generation, Features: response.Features, Walk: &genpinv1.Walk{Steps: response.Walk.GetSteps()}, Documents: response.Documents,
	}
}

func waitUntil(ctx context.Context, description string, condition func() bool) error {
	for !condition() {
		if wait.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("wait until %s: %w", description, ctx.Err())
		}
	}
	return nil
}
