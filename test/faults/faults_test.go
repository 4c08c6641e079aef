// Package faults runs every fault schedule on the smoke profile, with real processes. It asserts the promises and
// that only the tolerated reads fail. The only time that it asserts is the max_staleness of the schedules with bounded
// reads, which a pause of publication exceeds.
package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/bench/faults"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/offheap"
	"github.com/bilmora/genpin/internal/testlog"
)

// cpusPerCluster limits the number of clusters that run at once.
const cpusPerCluster = 10

const longReadTimeout = "read_mix.timeout=1m"

var (
	clusterSlots = make(chan struct{}, max(1, runtime.NumCPU()/cpusPerCluster))
	// machineMutex is held exclusively by a case that uses all CPUs.
	machineMutex sync.RWMutex

	commonOverrides = []string{"warm_up=0s"}
	// The race detector multiplies the CPU time of each read and event by about 10, so the times are scaled too.
	raceLoad = []string{
		"customer_count=4000", "document_count=1000", "reads_per_second=[250]", "events_per_second=300", "cluster_settings.outbox.cut_interval=20ms",
	}
	raceTimes     = []string{"read_mix.timeout=50s", "read_mix.max_staleness=10s"}
	perShardShape = []string{"shape.feature_shards_per_host=1", "shape.graph_shards_per_host=1", "shape.document_shards_per_host=1"}
	shortLeases   = []string{"cluster_settings.lease_ttl=3s", "cluster_settings.grant_window=1s", "cluster_settings.margin=1s"}
)

func TestMain(m *testing.M) { clustertest.Main(m) }

type testCase struct {
	duration  time.Duration
	overrides []string
	// requiredFigures must be reported, which shows that the schedule had the effect that it is for.
	requiredFigures []string
	// coversBothShapes repeats the schedule with one process for each shard replica.
	coversBothShapes bool
	// usesAllCPUs is set if the load rises until the machine is saturated, which would starve other clusters.
	usesAllCPUs bool
}

var casesBySchedule = map[string]testCase{
	"backfill": {duration: 4 * time.Second, requiredFigures: []string{"throttled.spare_rate_used_percent", "unthrottled.backfill_seconds"}},
	"slow-store": {
		duration: 8 * time.Second, requiredFigures: []string{"slow-store.error_count", "slow-store.highest_staleness_ms"},
	},
	"long-leases":          {duration: 4 * time.Second, overrides: shortLeases, requiredFigures: []string{"first-window.rss_bytes"}},
	"replica-restart":      {duration: 4 * time.Second, overrides: []string{"cluster_settings.fault_injection=true"}},
	"shard-outage":         {duration: 4 * time.Second, requiredFigures: []string{"shard-outage.error_count"}, coversBothShapes: true},
	"shard-damage":         {duration: 3 * time.Second, requiredFigures: []string{"corrupt-shard.error_count", "restore-shard.error_count"}},
	"single-faults":        {duration: 5 * time.Second, requiredFigures: []string{"pause-gateway.measured.read_p999_ms"}},
	"coordinator-failover": {duration: 3 * time.Second},
	"outbox-failover":      {duration: 3 * time.Second},
	"old-disk":             {duration: 6 * time.Second},
	"empty-disk":           {duration: 6 * time.Second},
	"restart-all":          {duration: 4 * time.Second, coversBothShapes: true},
	"random":               {duration: 15 * time.Second, coversBothShapes: true},
	"overload":             {duration: 3 * time.Second, requiredFigures: []string{"clients-2.capacity_reads_per_second", "clients-2000.second_half.goodput_percent"}, usesAllCPUs: true},
	"partial-failures":     {duration: 8 * time.Second, requiredFigures: []string{"gateway-cut-from-all.unhealthy_after_ms"}},
	"misbehaving-clients":  {duration: 8 * time.Second, requiredFigures: []string{"large-pages.highest_gateway_rss_bytes", "waiting-reads.slowest_graph_read_ms"}},
}

func TestSchedules(t *testing.T) {
	t.Parallel()
	for _, name := range faults.ListNames() {
		selected, exists := casesBySchedule[name]
		if !exists {
			t.Fatalf("schedule %s has no test case", name)
		}
		t.Run(name, func(t *testing.T) { runSchedule(t, name, selected) })
		if selected.coversBothShapes {
			perShard := selected
			perShard.overrides = slices.Concat(selected.overrides, perShardShape)
			t.Run(name+"-per-shard", func(t *testing.T) { runSchedule(t, name, perShard) })
		}
	}
	if !offheap.IsRaceEnabled {
		// K203 does not outlast this timeout, so OVERLOADED is the only acceptable error.
		selected := casesBySchedule["overload"]
		selected.overrides = []string{longReadTimeout}
		t.Run("overload-long-timeout", func(t *testing.T) { runSchedule(t, "overload", selected) })
	}
}

// TestFaultCases runs the scenarios of bugs that other systems shipped, and of those that genpin had.
func TestFaultCases(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata has %d schedules: %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".yaml"), func(t *testing.T) {
			schedule, err := faults.Load(path)
			if err != nil {
				t.Fatal(err)
			}
			runSchedule(t, path, testCase{duration: schedule.Duration})
		})
	}
}

func runSchedule(t *testing.T, nameOrPath string, selected testCase) {
	if testing.Short() {
		t.Skip("the test runs a cluster of up to 40 processes")
	}
	t.Parallel()
	clusterSlots <- struct{}{}
	defer func() { <-clusterSlots }()
	lock := machineMutex.RLocker()
	if selected.usesAllCPUs {
		lock = &machineMutex
	}
	lock.Lock()
	defer lock.Unlock()

	schedule, err := faults.Load(nameOrPath)
	if err != nil {
		t.Fatal(err)
	}
	logger := testlog.NewLogger(t)
	options := bench.Options{
		Seed: testlog.DrawSeed(t), Duration: selected.duration, Fault: schedule.NewFault(logger),
		Binary: clustertest.GetBinary(t), DataDirectory: t.TempDir(), KeepsData: true, Logger: logger,
	}
	overrides := slices.Concat(commonOverrides, selected.overrides)
	if offheap.IsRaceEnabled {
		// A schedule's own load is lighter still, and is kept.
		schedule.ProfileOverrides = slices.Concat(raceLoad, schedule.ProfileOverrides)
		overrides = append(overrides, raceTimes...)
	}
	if options.Profile, err = schedule.LoadProfile("smoke", selected.duration, overrides...); err != nil {
		t.Fatal(err)
	}
	if err := bench.Run(t.Context(), options, func(result *bench.Result) { checkResult(t, result, selected) }); err != nil {
		t.Error(err)
	}
	if t.Failed() {
		fmt.Fprint(testlog.GetWriter(t), "the warnings of the nodes:\n", collectNodeWarnings(options.DataDirectory))
	}
}

func checkResult(t *testing.T, result *bench.Result, selected testCase) {
	for _, problem := range slices.Concat(result.Violations, result.Failures) {
		t.Error(problem)
	}
	if result.CheckedReadCount == 0 || result.UncheckedReadCount > 0 || result.ReadBackCount == 0 || result.BruteForceReadCount == 0 {
		t.Errorf("%d reads were checked, %d unchecked, %d read back and %d searched by brute force: expected none unchecked and some of the others",
			result.CheckedReadCount, result.UncheckedReadCount, result.ReadBackCount, result.BruteForceReadCount)
	}
	for name, value := range result.Figures {
		if reason, isError := strings.CutPrefix(name, faults.UnexpectedErrorPrefix); isError {
			if !slices.Contains(selected.overrides, longReadTimeout) && isReconnectStorm(result, reason) {
				t.Logf("expected failure (K203): %v reads failed with %s", value, reason)
				continue
			}
			t.Errorf("%v reads failed with %s, which the schedule does not tolerate; see \"a read failed unexpectedly\" in the log", value, reason)
		}
	}
	for _, name := range selected.requiredFigures {
		if result.Figures[name] == 0 {
			t.Errorf("figure %s is missing from %v", name, result.Figures)
		}
	}
}

// isReconnectStorm reports whether the errors with reason are timeouts that began in the overload schedule's last
// scenario.
func isReconnectStorm(result *bench.Result, reason string) bool {
	name := faults.UnexpectedErrorPrefix + reason
	timeoutReasons := []string{"Unavailable", "DeadlineExceeded", "COORDINATOR_UNAVAILABLE", "STORE_UNAVAILABLE", "GENERATION_NOT_PUBLISHED"}
	return slices.Contains(timeoutReasons, reason) && result.Figures["clients-64."+name] == 0 && result.Figures["clients-2000."+name] > 0
}

func collectNodeWarnings(directory string) string {
	var warnings strings.Builder
	paths, _ := filepath.Glob(filepath.Join(directory, "*", "logs", "*.log"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			fmt.Fprintln(&warnings, err)
		}
		for line := range strings.Lines(string(content)) {
			if !strings.Contains(line, "level=INFO") {
				warnings.WriteString(line)
			}
		}
	}
	return warnings.String()
}
