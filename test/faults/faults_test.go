// Package faults runs the fault schedules on real processes, with a random seed. That adds what test/simulation lacks:
// parallelism, files, shared memory, CPU time and PostgreSQL. The reads have a fixed rate and a real timeout, so the
// package needs the machine to itself.
package faults

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/offheap"
	"github.com/bilmora/genpin/internal/testlog"
	"github.com/bilmora/genpin/test/faults/scheduletest"
)

// cpusPerCluster limits the number of clusters that run at once.
const cpusPerCluster = 10

var (
	clusterSlots = make(chan struct{}, max(1, runtime.NumCPU()/cpusPerCluster))
	// machineMutex is held exclusively by a case that uses all CPUs, or needs the disk to itself.
	machineMutex sync.RWMutex

	// raceTimes are 10 times those of the profile, as is the CPU time of each read and event with the race detector.
	raceTimes = []string{"read_mix.timeout=50s", "read_mix.max_staleness=10s"}
	// sharingSchedules run beside each other. The schedules of members, splits and sites run only in the simulation.
	sharingSchedules = []string{
		"random", "backfill", "slow-store", "long-leases", "replica-restart", "shard-outage", "shard-damage", "single-faults",
		"coordinator-failover", "outbox-failover", "old-disk", "empty-disk", "restart-all", "partial-failures",
	}
)

// raceGrantWindow is 10 times the default. shard-outage kills a replica, and must reach the step expect-fallback within
// grant_window, because no read may fall back to that replica's generation later.
const raceGrantWindow = "cluster_settings.grant_window=100s"

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestSchedules(t *testing.T) {
	t.Parallel()
	for _, name := range sharingSchedules {
		selected := scheduletest.CasesBySchedule[name]
		if name == "shard-outage" && offheap.IsRaceEnabled {
			selected = selected.AddOverrides(raceGrantWindow)
		}
		t.Run(name, func(t *testing.T) { runSchedule(t, name, selected) })
		if slices.Contains(scheduletest.PerShardSchedules, name) {
			t.Run(name+"-per-shard", func(t *testing.T) { runSchedule(t, name, selected.AddOverrides(scheduletest.PerShardShape...)) })
		}
	}
	// The clients of these take all the CPU time that they can get, which would starve other clusters.
	for _, name := range []string{"misbehaving-clients", "overload"} {
		t.Run(name, func(t *testing.T) { runScheduleUnder(t, &machineMutex, name, scheduletest.CasesBySchedule[name]) })
	}
	if !offheap.IsRaceEnabled {
		t.Run("overload-long-timeout", func(t *testing.T) {
			runScheduleUnder(t, &machineMutex, "overload", scheduletest.CasesBySchedule["overload"].AddOverrides(scheduletest.LongReadTimeout))
		})
	}
}

func runSchedule(t *testing.T, nameOrPath string, selected scheduletest.Case) {
	lock := machineMutex.RLocker()
	if nameOrPath == "random" {
		// Its reads allow 1 s of staleness during a failover, which another cluster's writes to the disk can use up.
		lock = &machineMutex
	}
	runScheduleUnder(t, lock, nameOrPath, selected)
}

func runScheduleUnder(t *testing.T, lock sync.Locker, nameOrPath string, selected scheduletest.Case) {
	if testing.Short() {
		t.Skip("the test runs a cluster of up to 40 processes")
	}
	t.Parallel()
	clusterSlots <- struct{}{}
	defer func() { <-clusterSlots }()
	lock.Lock()
	defer lock.Unlock()
	if offheap.IsRaceEnabled {
		selected = selected.AddOverrides(raceTimes...)
	}
	options := bench.Options{Seed: testlog.DrawSeed(t), Binary: clustertest.GetBinary(t), DataDirectory: t.TempDir()}
	scheduletest.Run(t, nameOrPath, selected, options)
}
