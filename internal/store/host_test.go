package store_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store/shard"
)

const hostShardCount = 3

func runForEachHostStore(t *testing.T, configure func(*cluster.Config), test func(*fixture)) {
	t.Parallel()
	for _, kind := range allStores {
		t.Run(kind.String(), func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) { test(newHostFixture(t, kind, hostShardCount, configure)) })
		})
	}
}

// requireShardFails requires the queries that need failedShard to fail with reason and to name it, and all others to be correct.
func (r *testReplica) requireShardFails(generation uint64, failedShard uint32, reason apierror.Reason) {
	f := r.fixture
	f.t.Helper()
	all := f.BuildRequest(generation)
	failing := &genpinv1.StoreReadRequest{Searches: all.Searches}
	working := &genpinv1.StoreReadRequest{Searches: f.BuildRequest(generation).Searches}
	for _, lookup := range all.Lookups {
		if f.GetKeyShard(lookup.Key) == failedShard {
			failing.Lookups = append(failing.Lookups, lookup)
		} else {
			working.Lookups = append(working.Lookups, lookup)
		}
	}
	for _, query := range working.Searches {
		query.Shards = slices.DeleteFunc(query.Shards, func(index uint32) bool { return index == failedShard })
	}
	outcomes, err := r.CheckRequest(working)
	require.NoError(f.t, err)
	require.Equal(f.t, map[apierror.Reason]bool{"": true}, outcomes[generation])

	response, err := r.SendRequest(failing)
	require.NoError(f.t, err)
	var failures []*genpinv1.Error
	for _, result := range response.Lookups {
		failures = append(failures, result.Error)
	}
	for _, result := range response.Searches {
		failures = append(failures, result.Error)
	}
	require.NotEmpty(f.t, failures)
	for _, failure := range failures {
		require.EqualValues(f.t, reason, failure.GetReason())
		require.Equal(f.t, string(f.Kind), failure.Metadata[apierror.KeyStore])
		require.Equal(f.t, fmt.Sprint(failedShard), failure.Metadata[apierror.KeyShard])
	}
}

// findShardKey returns a key of the given shard.
func (f *fixture) findShardKey(index uint32) string {
	for suffix := 0; ; suffix++ {
		if key := fmt.Sprint("key-", suffix); f.GetKeyShard([]byte(key)) == index {
			return key
		}
	}
}

// appendToEveryShard returns the last generation that it appended.
func (f *fixture) appendToEveryShard() uint64 {
	for index := range uint32(hostShardCount) {
		f.AppendLive(f.NewPut(f.findShardKey(index), "", fmt.Sprint("text ", f.GetHead())))
	}
	return f.AppendRandom(20)
}

func (r *testReplica) waitForShards(generation uint64, shards ...uint32) {
	r.fixture.t.Helper()
	for _, index := range shards {
		r.fixture.WaitUntil(fmt.Sprint("shard ", index, " has generation ", generation), func() bool {
			return r.fixture.GetShardReport(r.name, index).GetDurableGeneration() >= generation
		})
	}
}

func (r *testReplica) waitForOneFollower() {
	r.fixture.t.Helper()
	r.fixture.WaitUntil("all shards share a subscription", func() bool { return r.getMetric("followers", "") == 1 })
}

func (r *testReplica) waitForHealth(expected grpc_health_v1.HealthCheckResponse_ServingStatus) {
	r.fixture.t.Helper()
	health := grpc_health_v1.NewHealthClient(nodetest.Dial(r.fixture.t, r.fixture.Config, r.name))
	r.fixture.WaitUntil(r.name+" is "+expected.String(), func() bool {
		ctx, cancel := context.WithTimeout(r.fixture.t.Context(), time.Second)
		defer cancel()
		response, _ := health.Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		return response.GetStatus() == expected
	})
}

func TestCorruptShardIsRestoredWhileOthersServe(t *testing.T) {
	runForEachHostStore(t, nil, func(f *fixture) {
		f.first.startProcess()
		f.second.startProcess()
		f.appendToEveryShard()
		f.second.waitForHead()
		f.TrimLog(f.first.waitForHead())
		f.first.simulatePowerLoss(vfs.CrashCloneCfg{})
		flipByte(f.t, f.first.disk, f.first.listFiles("shard-1", "checkpoint-")[0], 20)

		// The peer's partition delays the transfer until the failpoint is armed.
		f.second.SetFaults(&faultpb.SetFaultsRequest{Partition: &faultpb.NetworkPartition{BlockedReceivers: []string{f.first.name}}})
		f.first.startProcess()
		f.first.setPaused(shard.FailpointRestoreChunk, true)
		f.second.SetFaults(&faultpb.SetFaultsRequest{ClearAll: true})
		f.first.waitUntilPaused(shard.FailpointRestoreChunk)
		head := f.appendToEveryShard()
		f.first.waitForShards(head, 0, 2)
		f.first.requireShardFails(head, 1, apierror.StoreUnavailable)
		f.first.waitForHealth(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
		header, err := f.first.SendRequest(&genpinv1.StoreReadRequest{})
		require.NoError(f.t, err)
		require.Equal(f.t, head, header.DurableGeneration)

		f.first.setPaused(shard.FailpointRestoreChunk, false)
		f.first.waitForHead()
		f.first.waitForOneFollower()
		f.first.waitForHealth(grpc_health_v1.HealthCheckResponse_SERVING)
		require.EqualValues(f.t, 1, f.first.getMetric("restores_total", "peer"))
		f.appendToEveryShard()
		f.first.waitForHead()
		f.first.restartAfterPowerLoss(vfs.CrashCloneCfg{})
		f.first.RequireCorrect(head-3, f.GetHead())
	})
}

func TestShardAtItsHistoryBudgetPausesAlone(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const budget = 64 << 10
		configure := func(config *cluster.Config) { config.Stores.Feature.HistoryBudget = budget }
		f := newHostFixture(t, genpinv1.Store_STORE_FEATURE, hostShardCount, configure)
		f.first.startProcess()
		for range 2 {
			f.AppendLive(f.NewPut(f.findShardKey(1), "", strings.Repeat("x", budget)))
		}
		paused := f.first.waitForHead()
		f.WaitForPhase(f.first.name, genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL)
		head := f.appendToEveryShard()
		f.first.waitForShards(head, 0, 2)
		f.first.RequireOutcome(paused, "")
		f.first.requireShardFails(head, 1, apierror.StoreLagging)

		f.SetFloor(head)
		f.first.waitForHead()
		f.first.waitForOneFollower()
		f.appendToEveryShard()
		f.first.RequireCorrect(head, f.first.waitForHead())
	})
}

func TestReleasedShardIsAbsentUntilItIsAddedAgain(t *testing.T) {
	runForEachHostStore(t, enableFrequentCheckpoints, func(f *fixture) {
		f.first.startProcess()
		f.second.startProcess()
		f.appendToEveryShard()
		f.first.waitForHead()
		f.AssignShard(f.first.name, 1, false)
		f.WaitUntil("the directory of shard 1 is deleted", func() bool { return len(f.first.listFiles("", "shard-1")) == 0 })
		head := f.appendToEveryShard()
		f.first.waitForShards(head, 0, 2)
		f.first.requireShardFails(head, 1, apierror.StoreUnavailable)
		f.first.waitForHealth(grpc_health_v1.HealthCheckResponse_SERVING)

		f.TrimLog(f.second.waitForHead())
		f.AssignShard(f.first.name, 1, true)
		f.first.waitForShards(f.appendToEveryShard(), 0, 1, 2)
		f.first.restartAfterPowerLoss(vfs.CrashCloneCfg{})
		f.first.RequireCorrect(head-3, f.GetHead())
	})
}

func TestAddedShardSurvivesRestart(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newHostFixture(t, genpinv1.Store_STORE_GRAPH, hostShardCount, func(config *cluster.Config) {
			config.Stores.Graph.Replicas[0].Shards = cluster.ShardList{}
		})
		f.first.startProcess()
		f.first.waitForHealth(grpc_health_v1.HealthCheckResponse_SERVING)
		head := f.appendToEveryShard()
		for index := range uint32(hostShardCount) {
			f.AssignShard(f.first.name, index, true)
		}
		f.first.waitForShards(head, 0, 1, 2)
		f.first.restartAfterPowerLoss(vfs.CrashCloneCfg{})
	})
}

func TestPointReadsDoNotWaitForTheSlowSearchesOfTheirBatch(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newHostFixture(t, genpinv1.Store_STORE_DOCUMENT, hostShardCount, nil)
		f.first.startProcess()
		f.appendToEveryShard()
		head := f.first.waitForHead()
		request := f.BuildRequest(head)
		request.Lookups = append(request.Lookups, &genpinv1.Lookup{Generation: head, Key: []byte("absent"), Subkeys: [][]byte{nil}})
		request.Searches[0].Exact = true
		expected, err := f.first.SendRequest(request)
		require.NoError(t, err)

		request.AcceptsParts = true
		stream, err := f.first.Client.Read(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(request))
		first, err := stream.Recv()
		require.NoError(t, err)
		require.EqualExportedValues(t, expected.Lookups, first.Lookups)
		require.Empty(t, first.Searches)
		require.Len(t, first.PostponedQueries, len(request.Searches))
		require.EqualValues(t, len(request.Lookups), first.PostponedQueries[0])
		second, err := stream.Recv()
		require.NoError(t, err)
		require.Empty(t, second.Lookups)
		require.EqualExportedValues(t, expected.Searches, second.Searches)
	})
}

// A gateway that knows no hosts lists no shards, and would count the host's documents once for each shard.
func TestSearchMustListShardsOfHost(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newHostFixture(t, genpinv1.Store_STORE_DOCUMENT, hostShardCount, nil)
		f.first.startProcess()
		f.appendToEveryShard()
		request := f.BuildRequest(f.first.waitForHead())
		request.Searches[0].Shards = nil
		request.Searches[1].Shards = []uint32{1, 1}
		request.Searches[2].Shards = []uint32{0, hostShardCount}
		response, err := f.first.SendRequest(request)
		require.NoError(t, err)
		for index, expected := range []apierror.Reason{apierror.StoreUnavailable, apierror.InvalidArgument, apierror.InvalidArgument} {
			require.EqualValues(t, expected, response.Searches[index].Error.GetReason())
		}
	})
}

func TestHostThatCannotCommitFailsItsHealthCheck(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]*faultpb.SetFaultsRequest{"full disk": {DiskFull: new(true)}, "stalled disk": {SyncStalled: new(true)}} {
		t.Run(name, func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				f := newHostFixture(t, genpinv1.Store_STORE_FEATURE, hostShardCount, nil)
				f.first.startProcess()
				f.first.waitForHead()
				f.first.waitForHealth(grpc_health_v1.HealthCheckResponse_SERVING)
				f.first.SetFaults(faults)
				f.appendToEveryShard()
				f.first.waitForHealth(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
				f.first.SetFaults(&faultpb.SetFaultsRequest{ClearAll: true})
				f.first.waitForHealth(grpc_health_v1.HealthCheckResponse_SERVING)
				f.first.RequireOutcome(f.first.waitForHead(), "")
			})
		})
	}
}

func TestHostWithoutDeliveriesReportsTheOutboxUntilItApplies(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, nil)
		f.first.startProcess()
		head := f.first.waitForHead()
		f.setOutboxesSilent(true)
		f.AppendLive(f.NewRandomMutations(5)...)
		f.WaitUntil("set 0 is awaited", func() bool {
			set := f.GetShardReport(f.first.name, 0).AwaitedOutboxSet
			return set != nil && *set == 0
		})
		f.first.SetFaults(&faultpb.SetFaultsRequest{ApplyRate: new(0.001)})
		f.setOutboxesSilent(false)
		f.WaitUntil("no set is awaited", func() bool { return f.GetShardReport(f.first.name, 0).AwaitedOutboxSet == nil })
		require.Equal(t, head, f.GetShardReport(f.first.name, 0).DurableGeneration)
	})
}

func TestEmptyShardFailsTheHealthCheckUnlessItIsMovedToTheRunningHost(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newHostFixture(t, genpinv1.Store_STORE_GRAPH, hostShardCount, func(config *cluster.Config) {
			config.Stores.Graph.Replicas[0].Shards = cluster.ShardList{}
		})
		waitForEmptyShard := func(index uint32) {
			f.WaitUntil(fmt.Sprint("shard ", index, " is reported"), func() bool { return f.GetShardReport(f.first.name, index) != nil })
			f.WaitForMoreReports(2)
		}
		f.setOutboxesSilent(true)
		f.AssignShard(f.first.name, 0, true)
		f.first.startProcess()
		waitForEmptyShard(0)
		f.first.waitForHealth(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
		f.setOutboxesSilent(false)
		f.first.waitForHealth(grpc_health_v1.HealthCheckResponse_SERVING)

		f.setOutboxesSilent(true)
		f.AssignShard(f.first.name, 1, true)
		waitForEmptyShard(1)
		f.first.waitForHealth(grpc_health_v1.HealthCheckResponse_SERVING)
	})
}
