package simulation_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/audit/checker"
	"github.com/bilmora/genpin/test/simulation"
)

// exercisedPromises must have been checked in every run.
var exercisedPromises = []checker.Promise{
	checker.Durability, checker.Snapshot, checker.Monotonic, checker.NoFallback, checker.Leases, checker.Atomicity,
	checker.Causality, checker.ExactSearch, checker.Isolation, checker.Recovery,
}

// TestRandomFaults runs a few seeds. scripts/simulate -s runs any number of them.
func TestRandomFaults(t *testing.T) { runRandomFaults(t, cluster.EngineMemory, 4) }

func TestRandomFaultsOnDisk(t *testing.T) { runRandomFaults(t, cluster.EngineDisk, 2) }

func runRandomFaults(t *testing.T, engine cluster.Engine, seedCount uint64) {
	t.Parallel()
	if testing.Short() {
		t.Skip("the test simulates a cluster under load")
	}
	for seed := uint64(1); seed <= seedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			simulation.RunOnPlatform(t, seed, func(t *testing.T, platform *simulation.Platform) {
				report := simulation.RunRandomFaults(t, platform, engine)
				require.Zero(t, report.CountViolations(), "%v", report)
				require.NotEmpty(t, report.FaultCounts)
				for _, promise := range exercisedPromises {
					require.NotZero(t, report.Results[promise].CheckCount, "the history does not exercise %s", promise)
				}
			})
		})
	}
}
