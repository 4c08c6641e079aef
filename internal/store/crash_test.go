package store_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store/host"
	"github.com/bilmora/genpin/internal/store/local"
	"github.com/bilmora/genpin/internal/store/storetest"
)

// restartAfterPowerLoss checks that the replica has, from its disk alone, everything that it had reported.
func (r *testReplica) restartAfterPowerLoss(options vfs.CrashCloneCfg) {
	f := r.fixture
	before := r.simulatePowerLoss(options)
	f.setOutboxesSilent(true)
	r.startProcess()
	after := f.WaitForPhase(r.name, genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING)
	require.GreaterOrEqual(f.t, after.DurableGeneration, before.DurableGeneration)
	require.GreaterOrEqual(f.t, after.Floor, before.Floor)
	require.Zero(f.t, r.getMetric("restores_total", ""))
	if floor := before.Floor; floor > 1 {
		r.RequireOutcome(floor-1, apierror.LeaseExpired)
	}
	r.RequireOutcome(after.DurableGeneration, "")
	f.setOutboxesSilent(false)
}

// The position must never be saved ahead of its data, wherever in a commit or a checkpoint the power fails.
func TestPowerLossDuringCommitOrCheckpoint(t *testing.T) {
	runForEachStore(t, enableFrequentCheckpoints, func(f *fixture) {
		random := rand.New(rand.NewPCG(7, 7))
		failpoints := []string{host.FailpointCommitted, local.FailpointCheckpointUnsynced, local.FailpointCheckpointRenamed}
		f.first.startProcess()
		for round := range 6 {
			floor := f.first.waitForHead()
			f.SetFloor(floor)
			f.SetBackfillOpen(round%2 == 0)
			failpoint := failpoints[round%len(failpoints)]
			f.first.waitForHead()
			f.first.setPaused(failpoint, true)
			f.AppendRandom(4)
			f.first.waitUntilPaused(failpoint)
			f.AppendRandom(4)
			f.first.restartAfterPowerLoss(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (round / len(failpoints)), RNG: random})
			f.first.RequireCorrect(floor, f.first.waitForHead())
		}
	})
}

func TestUnsyncedGenerationIsNeitherReportedNorRead(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, nil)
		f.first.startProcess()
		durable := f.first.waitForHead()
		f.first.SetFaults(&faultpb.SetFaultsRequest{SyncStalled: new(true)})
		// A large batch is applied while its fsync is in progress.
		head := f.AppendLive(f.NewPut("key", "a", strings.Repeat("x", 1<<20)))
		f.WaitForReport(f.first.name, "the applied bytes", func(report *genpinv1.ReplicaReport) bool { return report.LiveBytes >= 1<<20 })
		f.WaitForMoreReports(2)
		require.Equal(t, durable, f.GetReport(f.first.name).DurableGeneration)
		f.first.RequireOutcome(head, apierror.StoreLagging)
		f.first.restartAfterPowerLoss(vfs.CrashCloneCfg{})
		f.first.RequireCorrect(durable, f.first.waitForHead())
	})
}

// A live delete must still defeat its backfill row when only a checkpoint remembers it.
func TestBackfillDeleteSurvivesCheckpointAndCrash(t *testing.T) {
	runForEachStore(t, enableFrequentCheckpoints, func(f *fixture) {
		f.first.startProcess()
		f.SetBackfillOpen(true)
		rows := []*genpinv1.Mutation{f.NewPut("source", "edge", "backfilled"), f.NewPut("source", "later edge", "backfilled")}
		f.AppendGeneration(storetest.Generation{Backfill: rows[:1]})
		f.AppendLive(f.NewDelete("source", "edge"), f.NewDelete("source", "later edge"))
		floor := f.first.collectHistory()
		f.first.waitForCheckpoint()
		f.first.restartAfterPowerLoss(vfs.CrashCloneCfg{})
		f.AppendGeneration(storetest.Generation{Backfill: rows})
		f.SetBackfillOpen(false)
		f.first.RequireCorrect(floor, f.first.waitForHead())
	})
}

// A delete that arrives between the import of a checkpoint and its use must be missed by no later read, and must not
// affect an earlier one.
func TestDeleteDuringRestore(t *testing.T) {
	runForEachStore(t, nil, func(f *fixture) {
		f.first.startProcess()
		f.AppendLive(f.NewPut("retracted", "", "text"))
		f.AppendRandom(10)
		f.TrimLog(f.first.waitForHead())
		// The partition delays the transfer until the failpoint is armed.
		f.first.SetFaults(&faultpb.SetFaultsRequest{Partition: &faultpb.NetworkPartition{BlockedReceivers: []string{f.second.name}}})
		f.second.startProcess()
		f.second.setPaused(local.FailpointCheckpointUnsynced, true)
		f.first.SetFaults(&faultpb.SetFaultsRequest{ClearAll: true})
		f.second.waitUntilPaused(local.FailpointCheckpointUnsynced)
		retraction := f.AppendLive(f.NewDelete("retracted", ""))
		f.second.RequireOutcome(retraction-1, apierror.StoreUnavailable)
		f.second.setPaused(local.FailpointCheckpointUnsynced, false)
		f.second.RequireCorrect(1, f.second.waitForHead())
	})
}

func TestFullDiskPausesApplying(t *testing.T) {
	runForEachStore(t, enableFrequentCheckpoints, func(f *fixture) {
		f.first.startProcess()
		// A large batch has been applied when its write fails, and a small one has not.
		for _, valueBytes := range []int{10, 1 << 20} {
			durable := f.first.waitForHead()
			f.first.SetFaults(&faultpb.SetFaultsRequest{DiskFull: new(true)})
			f.AppendGeneration(storetest.Generation{
				Live:          []*genpinv1.Mutation{f.NewPut("key", "a", strings.Repeat("x", valueBytes))},
				ChangeControl: func(control *genpinv1.StoreControl, generation uint64) { control.BackfillGeneration = generation },
			})
			f.AppendRandom(3)
			report := f.WaitForPhase(f.first.name, genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL)
			require.Equal(f.t, durable, report.DurableGeneration)
			f.first.RequireOutcome(durable, "")
			f.first.RequireOutcome(durable+1, apierror.StoreLagging)

			f.first.SetFaults(&faultpb.SetFaultsRequest{DiskFull: new(false)})
			f.first.waitForHead()
			f.WaitForPhase(f.first.name, genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING)
		}
		f.first.restartAfterPowerLoss(vfs.CrashCloneCfg{})
		f.first.RequireCorrect(1, f.first.waitForHead())
	})
}

func TestThrottledReplicaReportsEachGeneration(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_GRAPH, nil)
		f.first.startProcess()
		f.first.waitForHead()
		getCommitCount := func() uint64 {
			return f.first.SetFaults(&faultpb.SetFaultsRequest{}).ReachCounts[host.FailpointCommitted]
		}
		before := getCommitCount()
		f.first.SetFaults(&faultpb.SetFaultsRequest{ApplyRate: new(200.0)})
		const generationCount = 10
		for range generationCount {
			f.AppendLive(f.NewRandomMutations(10)...)
		}
		f.first.waitForHead()
		require.GreaterOrEqual(t, getCommitCount()-before, uint64(generationCount))
	})
}

func TestCheckpointTruncatesLog(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, enableFrequentCheckpoints)
		f.first.startProcess()
		f.first.waitForHead()
		// Every start begins a log segment.
		for range 3 {
			f.first.restartAfterPowerLoss(vfs.CrashCloneCfg{})
			f.AppendRandom(3)
		}
		f.first.waitForCheckpoint()
		f.first.Stop()
		require.Len(t, f.first.listFiles("log", "0"), 1)
		require.Len(t, f.first.listFiles("shard-0", "checkpoint-"), 1)
	})
}
