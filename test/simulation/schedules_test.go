package simulation_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/bench/faults"
	"github.com/bilmora/genpin/test/faults/scheduletest"
	"github.com/bilmora/genpin/test/simulation"
)

// realSchedules are about CPU time and memory, which the simulation does not model. test/faults runs them.
var realSchedules = []string{"overload", "misbehaving-clients"}

// TestSchedules runs the built-in schedules of genpin-bench, with its load and its checker.
func TestSchedules(t *testing.T) {
	t.Parallel()
	for _, name := range faults.ListNames() {
		selected, exists := scheduletest.CasesBySchedule[name]
		require.True(t, exists, "schedule %s has no test case", name)
		if !slices.Contains(realSchedules, name) {
			t.Run(name, func(t *testing.T) { runSchedule(t, name, selected) })
		}
		if slices.Contains(scheduletest.PerShardSchedules, name) {
			t.Run(name+"-per-shard", func(t *testing.T) { runSchedule(t, name, selected.AddOverrides(scheduletest.PerShardShape...)) })
		}
	}
}

// TestFaultCases runs the scenarios of bugs that other systems shipped, and of those that genpin had.
func TestFaultCases(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/schedules/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".yaml"), func(t *testing.T) { runSchedule(t, path, scheduletest.Case{}) })
	}
}

func runSchedule(t *testing.T, nameOrPath string, selected scheduletest.Case) {
	if testing.Short() {
		t.Skip("the test simulates a cluster under load")
	}
	t.Parallel()
	simulation.RunOnPlatform(t, 1, func(t *testing.T, platform *simulation.Platform) {
		options := bench.Options{Seed: platform.Seed, Platform: platform, DataDirectory: platform.Directory}
		scheduletest.Run(t, nameOrPath, selected, options)
	})
}
