// Package scheduletest runs a fault schedule of genpin-bench on the smoke profile as a test, on real processes or in the
// simulation. It asserts the promises, and that only the tolerated reads fail.
package scheduletest

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/bench/faults"
	"github.com/bilmora/genpin/internal/offheap"
	"github.com/bilmora/genpin/internal/testlog"
)

// LongReadTimeout is an override with which reads wait in an overloaded cluster instead of expiring.
const LongReadTimeout = "read_mix.timeout=1m"

var (
	commonOverrides = []string{"warm_up=0s"}
	// The race detector multiplies the CPU time of each read and event by about 10.
	raceLoad = []string{
		"customer_count=4000", "document_count=1000", "reads_per_second=[250]", "events_per_second=300", "cluster_settings.outbox.cut_interval=20ms",
	}
	// smokeLoad gives another profile the data and the traffic of smoke.
	smokeLoad = []string{
		"customer_count=20000", "large_account_count=3", "large_account_rank_step=300", "document_count=5000", "topic_count=100",
		"reads_per_second=[500]", "events_per_second=800", "stream_count=3", "client_count=1",
	}
	shortLeases = []string{"cluster_settings.lease_ttl=3s", "cluster_settings.grant_window=1s", "cluster_settings.margin=1s"}
)

var (
	// PerShardSchedules run a second time with the overrides PerShardShape, which give each shard replica its own process.
	PerShardSchedules = []string{"shard-outage", "restart-all", "random"}
	PerShardShape     = []string{"shape.feature_shards_per_host=1", "shape.graph_shards_per_host=1", "shape.document_shards_per_host=1"}
)

// Case is how a test runs one schedule.
type Case struct {
	// Profile defaults to smoke.
	Profile   string
	Duration  time.Duration
	Overrides []string
	// RequiredFigures must be reported, which shows that the schedule had the effect that it is for.
	RequiredFigures []string
}

// AddOverrides returns a copy of the case with further overrides.
func (c Case) AddOverrides(overrides ...string) Case {
	c.Overrides = slices.Concat(c.Overrides, overrides)
	return c
}

// CasesBySchedule has a case for every built-in schedule.
var CasesBySchedule = map[string]Case{
	"backfill": {Duration: 4 * time.Second, RequiredFigures: []string{"throttled.spare_rate_used_percent", "unthrottled.backfill_seconds"}},
	"slow-store": {
		Duration: 8 * time.Second, RequiredFigures: []string{"slow-store.error_count", "slow-store.highest_staleness_ms"},
	},
	"long-leases":          {Duration: 4 * time.Second, Overrides: shortLeases, RequiredFigures: []string{"first-window.rss_bytes"}},
	"replica-restart":      {Duration: 4 * time.Second, Overrides: []string{"cluster_settings.fault_injection=true"}},
	"shard-outage":         {Duration: 4 * time.Second, RequiredFigures: []string{"shard-outage.error_count"}},
	"shard-damage":         {Duration: 3 * time.Second, RequiredFigures: []string{"corrupt-shard.error_count", "restore-shard.error_count"}},
	"single-faults":        {Duration: 5 * time.Second, RequiredFigures: []string{"pause-gateway.measured.read_p999_ms"}},
	"coordinator-failover": {Duration: 3 * time.Second},
	"outbox-failover":      {Duration: 3 * time.Second},
	"old-disk":             {Duration: 6 * time.Second},
	"empty-disk":           {Duration: 6 * time.Second},
	"restart-all":          {Duration: 4 * time.Second},
	"random":               {Duration: 15 * time.Second},
	"overload":             {Duration: 3 * time.Second, RequiredFigures: []string{"clients-2.capacity_reads_per_second", "clients-2000.second_half.goodput_percent"}},
	"partial-failures":     {Duration: 8 * time.Second, RequiredFigures: []string{"gateway-cut-from-all.unhealthy_after_ms"}},
	"membership":           {Duration: 10 * time.Second},
	"split":                {Duration: 2 * time.Second, RequiredFigures: []string{"split-graph.measured.read_p99_ms"}},
	"site-loss":            {Profile: "sites", Duration: 15 * time.Second, RequiredFigures: []string{"site-loss.unavailable_seconds"}},
	"site-partitions":      {Profile: "sites", Duration: 10 * time.Second, RequiredFigures: []string{"slow-site.slowest_append_ms"}},
	"misbehaving-clients":  {Duration: 8 * time.Second, RequiredFigures: []string{"large-pages.highest_gateway_rss_bytes", "waiting-reads.slowest_graph_read_ms"}},
}

// Run runs a schedule. options needs Seed, DataDirectory, and Binary or Platform.
func Run(t *testing.T, nameOrPath string, selected Case, options bench.Options) {
	schedule, err := faults.Load(nameOrPath)
	if err != nil {
		t.Fatal(err)
	}
	options.Duration = cmp.Or(selected.Duration, schedule.Duration)
	options.Logger = testlog.NewLogger(t)
	options.Fault = schedule.NewFault(options.Logger)
	options.KeepsData = true
	overrides := slices.Concat(commonOverrides, selected.Overrides)
	if offheap.IsRaceEnabled {
		// A schedule's own load is lighter still, and is kept.
		schedule.ProfileOverrides = slices.Concat(raceLoad, schedule.ProfileOverrides)
	}
	if selected.Profile != "" {
		schedule.ProfileOverrides = slices.Concat(smokeLoad, schedule.ProfileOverrides)
	}
	if options.Profile, err = schedule.LoadProfile(cmp.Or(selected.Profile, "smoke"), options.Duration, overrides...); err != nil {
		t.Fatal(err)
	}
	if err := bench.Run(t.Context(), options, func(result *bench.Result) { checkResult(t, result, selected) }); err != nil {
		t.Error(err)
	}
	if t.Failed() {
		fmt.Fprint(testlog.GetWriter(t), "the warnings of the nodes:\n", collectNodeWarnings(options.DataDirectory))
	}
}

func checkResult(t *testing.T, result *bench.Result, selected Case) {
	for _, problem := range slices.Concat(result.Violations, result.Failures) {
		t.Error(problem)
	}
	if result.CheckedReadCount == 0 || result.UncheckedReadCount > 0 || result.ReadBackCount == 0 || result.BruteForceReadCount == 0 {
		t.Errorf("%d reads were checked, %d unchecked, %d read back and %d searched by brute force: expected none unchecked and some of the others",
			result.CheckedReadCount, result.UncheckedReadCount, result.ReadBackCount, result.BruteForceReadCount)
	}
	for name, value := range result.Figures {
		if reason, isError := strings.CutPrefix(name, faults.UnexpectedErrorPrefix); isError {
			t.Errorf("%v reads failed with %s, which the schedule does not tolerate; see \"a read failed unexpectedly\" in the log", value, reason)
		}
	}
	for _, name := range selected.RequiredFigures {
		if result.Figures[name] == 0 {
			t.Errorf("figure %s is missing from %v", name, result.Figures)
		}
	}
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
