package simulation

import (
	"fmt"
	"os"
	"runtime/pprof"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/testlog"
	"github.com/bilmora/genpin/test/simulation/bubble"
)

const (
	// profileVariable names a file for the CPU profile of a scenario.
	profileVariable = "GENPIN_SIMULATION_CPU_PROFILE"
	// keepVariable, if set, keeps the output directory of a scenario that passes.
	keepVariable = "GENPIN_SIMULATION_KEEP"
)

// RunOnPlatform calls scenario in a bubble of a new process, which runs the test t again up to this call. So a test
// can call it only once, and should do nothing costly before. GENPIN_TEST_SEED replaces seed.
func RunOnPlatform(t *testing.T, seed uint64, scenario func(*testing.T, *Platform)) {
	t.Helper()
	if !bubble.IsChild(t) {
		bubble.RunChild(t, 1)
		return
	}
	if text := os.Getenv(testlog.SeedVariable); text != "" {
		var err error
		seed, err = strconv.ParseUint(text, 10, 64)
		require.NoError(t, err, testlog.SeedVariable)
	}
	directory, err := os.MkdirTemp("", "genpin-simulation-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() || os.Getenv(keepVariable) != "" {
			t.Logf("seed %d; the logs are in %s", seed, directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	if path := os.Getenv(profileVariable); path != "" {
		profile, err := os.Create(path)
		require.NoError(t, err)
		defer profile.Close()
		require.NoError(t, pprof.StartCPUProfile(profile))
		defer pprof.StopCPUProfile()
	}
	// The nodes are not stopped, because the process ends.
	bubble.Run(t, func(t *testing.T) {
		startTime := time.Now()
		configureRuntime(seed)
		platform := newPlatform(seed, directory)
		defer func() {
			elapsed := time.Since(startTime).Round(time.Millisecond)
			fmt.Printf("simulation ended: test=%s seed=%d simulated=%v trace=%016x\n", t.Name(), seed, elapsed, platform.network.GetTraceHash())
		}()
		scenario(t, platform)
	})
}
