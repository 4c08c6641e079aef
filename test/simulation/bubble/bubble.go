// Package bubble runs a test in a testing/synctest bubble that has an operating system process to itself.
//
// Libraries keep channels and timers in global pools, which cannot cross bubbles, and wait.UseSimulatedTime applies to a
// whole process. So the test's process starts its own executable again, with a pattern that selects only that test.
package bubble

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// MaxSimulatedTime ends a test that waits without a timeout.
	MaxSimulatedTime = 30 * time.Minute

	// childVariable holds the name of the test that a process was started for.
	childVariable = "GENPIN_SIMULATION_CHILD"
	// A child prints one of these lines after its test.
	endedLine   = "the bubble's test has ended\n"
	skippedLine = "the bubble's test was skipped\n"

	progressInterval = 10 * time.Millisecond
)

// IsChildProcess reports whether RunChild has started this process.
func IsChildProcess() bool { return os.Getenv(childVariable) != "" }

// IsChild reports whether RunChild has started this process for t.
func IsChild(t *testing.T) bool { return os.Getenv(childVariable) == t.Name() }

// RunChild runs t again in a process with GOMAXPROCS=processorCount, where it must call Run. t gets that run's verdict.
func RunChild(t *testing.T, processorCount int) {
	t.Helper()
	var patterns []string
	for element := range strings.SplitSeq(t.Name(), "/") {
		patterns = append(patterns, "^"+regexp.QuoteMeta(element)+"$")
	}
	command := exec.Command(os.Args[0], "-test.run="+strings.Join(patterns, "/"),
		fmt.Sprint("-test.v=", testing.Verbose()), fmt.Sprint("-test.short=", testing.Short()))
	command.Env = append(os.Environ(), childVariable+"="+t.Name(), fmt.Sprint("GOMAXPROCS=", processorCount))
	// By default the race detector sleeps for a second at the exit.
	command.Env = append(command.Env, "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		// The child's stacks say more than this process's.
		command.Args = append(command.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)*19/20))
	}
	output, err := command.CombinedOutput()
	if err == nil && bytes.Contains(output, []byte(skippedLine)) {
		t.Skipf("%s", output)
	}
	if err != nil || !bytes.Contains(output, []byte(endedLine)) {
		t.Fatalf("the simulation's process ended with %v:\n%s", cmp.Or[any](err, "no result"), output)
	}
	t.Logf("%v of CPU time:\n%s", command.ProcessState.UserTime()+command.ProcessState.SystemTime(), output)
}

// Run calls test in a bubble. It may be called once, if IsChild is true. Goroutines may outlast the test.
func Run(t *testing.T, test func(*testing.T)) {
	wait.UseSimulatedTime()
	var progress atomic.Int64
	done := make(chan struct{})
	defer close(done)
	go watchProgress(&progress, done)
	defer func() {
		cause := recover()
		if cause != nil && !strings.Contains(fmt.Sprint(cause), "main bubble goroutine has exited") {
			panic(cause)
		}
	}()
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan struct{})
		t.Cleanup(func() {
			close(ended)
			if t.Skipped() {
				fmt.Print(skippedLine)
			} else {
				fmt.Print(endedLine)
			}
		})
		go countProgress(&progress, ended)
		test(t)
	})
}

// countProgress increments progress after each progressInterval of simulated time, until ended is closed.
func countProgress(progress *atomic.Int64, ended <-chan struct{}) {
	for startTime := time.Now(); time.Since(startTime) < MaxSimulatedTime; progress.Add(1) {
		select {
		case <-ended:
			return
		case <-time.After(progressInterval):
		}
	}
	exitWithStacks(fmt.Sprint("the test has not ended by simulated time ", MaxSimulatedTime), getStacks())
}
