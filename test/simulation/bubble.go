package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/testlog"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// childVariable holds the name of the test that a process was started for.
	childVariable = "GENPIN_SIMULATION_CHILD"
	// profileVariable names a file for the CPU profile of a scenario.
	profileVariable = "GENPIN_SIMULATION_CPU_PROFILE"
	// keepVariable, if set, keeps the output directory of a scenario that passes.
	keepVariable = "GENPIN_SIMULATION_KEEP"

	// summaryPrefix starts the line that a child prints after its scenario.
	summaryPrefix = "simulation ended:"
	// maxSimulatedTime ends a scenario that waits without a timeout.
	maxSimulatedTime = 30 * time.Minute
	progressInterval = 10 * time.Millisecond
)

// RunOnPlatform calls scenario in a bubble of a new process, which runs the test t again up to this call. So a test
// can call it only once, and should do nothing costly before. GENPIN_TEST_SEED replaces seed.
func RunOnPlatform(t *testing.T, seed uint64, scenario func(*testing.T, *Platform)) {
	t.Helper()
	if os.Getenv(childVariable) != t.Name() {
		runChild(t)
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
	runBubble(t, seed, directory, scenario)
}

func runChild(t *testing.T) {
	t.Helper()
	var patterns []string
	for element := range strings.SplitSeq(t.Name(), "/") {
		patterns = append(patterns, "^"+regexp.QuoteMeta(element)+"$")
	}
	command := exec.Command(os.Args[0], "-test.run="+strings.Join(patterns, "/"),
		fmt.Sprint("-test.v=", testing.Verbose()), fmt.Sprint("-test.short=", testing.Short()))
	command.Env = append(os.Environ(), childVariable+"="+t.Name(), "GOMAXPROCS=1")
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		// The child's stacks say more than this process's.
		command.Args = append(command.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)*19/20))
	}
	output, err := command.CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte(summaryPrefix)) {
		t.Fatalf("the simulation's process ended with %v:\n%s", cmp.Or[any](err, "no result"), output)
	}
	t.Logf("%v of CPU time:\n%s", command.ProcessState.UserTime()+command.ProcessState.SystemTime(), output)
}

func runBubble(t *testing.T, seed uint64, directory string, scenario func(*testing.T, *Platform)) {
	wait.UseSimulatedTime()
	var progress atomic.Int64
	done := make(chan struct{})
	defer close(done)
	go watchProgress(&progress, done)
	defer func() {
		// The nodes are not stopped, because the process ends.
		cause := recover()
		if cause != nil && !strings.Contains(fmt.Sprint(cause), "main bubble goroutine has exited") {
			panic(cause)
		}
	}()
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		configureRuntime(seed)
		go func() {
			for time.Since(startTime) < maxSimulatedTime {
				time.Sleep(progressInterval)
				progress.Add(1)
			}
			exitWithStacks(fmt.Sprint("the scenario has not ended by simulated time ", maxSimulatedTime), getStacks())
		}()
		platform := newPlatform(seed, directory)
		defer func() {
			elapsed := time.Since(startTime).Round(time.Millisecond)
			fmt.Printf("%s test=%s seed=%d simulated=%v trace=%016x\n",
				summaryPrefix, t.Name(), seed, elapsed, platform.network.GetTraceHash())
		}()
		scenario(t, platform)
	})
}
