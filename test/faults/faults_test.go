// Package faults runs the fault schedules that need real processes: for sockets, for memory, for overload, for
// PostgreSQL, and once for each failure that genpin was built for. test/simulation runs the others.
package faults

import (
	"runtime"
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
	// machineMutex is held exclusively by a case that uses all CPUs.
	machineMutex sync.RWMutex

	// slowMachineTimes keep the speed of the machine out of the verdict. The simulation runs the same schedules with the
	// times of the profile.
	slowMachineTimes = []string{"read_mix.timeout=50s", "read_mix.max_staleness=10s"}
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestSchedules(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"slow-store", "long-leases", "shard-outage", "coordinator-failover"} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, name, scheduletest.CasesBySchedule[name].AddOverrides(slowMachineTimes...))
		})
	}
	// The clients of these take all the CPU time that they can get, which would starve other clusters.
	t.Run("misbehaving-clients", func(t *testing.T) {
		runScheduleUnder(t, &machineMutex, "misbehaving-clients", scheduletest.CasesBySchedule["misbehaving-clients"])
	})
	overload := scheduletest.CasesBySchedule["overload"]
	t.Run("overload", func(t *testing.T) { runScheduleUnder(t, &machineMutex, "overload", overload) })
	if !offheap.IsRaceEnabled {
		t.Run("overload-long-timeout", func(t *testing.T) {
			runScheduleUnder(t, &machineMutex, "overload", overload.AddOverrides(scheduletest.LongReadTimeout))
		})
	}
}

func runSchedule(t *testing.T, nameOrPath string, selected scheduletest.Case) {
	runScheduleUnder(t, machineMutex.RLocker(), nameOrPath, selected)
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
		selected = selected.AddOverrides(slowMachineTimes...)
	}
	options := bench.Options{Seed: testlog.DrawSeed(t), Binary: clustertest.GetBinary(t), DataDirectory: t.TempDir()}
	scheduletest.Run(t, nameOrPath, selected, options)
}
