package bubble

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	watchdogInterval = time.Second
	// maxCPUTimePerInstant is far above the longest computation, which is the checker's under the race detector.
	maxCPUTimePerInstant = 2 * time.Minute
	maxStackBytes        = 64 << 20
)

// watchProgress runs outside the bubble until done is closed. It ends the process if its parent has ended, or if the
// clock has stopped for good. It judges by goroutine states and by CPU time, so a busy machine cannot trigger it.
func watchProgress(progress *atomic.Int64, done <-chan struct{}) {
	parentID := os.Getppid()
	lastProgress := int64(-1)
	var lastProgressCPUTime time.Duration
	for {
		select {
		case <-done:
			return
		case <-time.After(watchdogInterval):
		}
		if os.Getppid() != parentID {
			os.Exit(1)
		}
		if current := progress.Load(); current != lastProgress {
			lastProgress = current
			lastProgressCPUTime = getCPUTime()
		} else if stacks := getStacks(); isClockStopped(stacks) {
			exitWithStacks("the simulated clock has stopped, because a sync.Mutex is held across a wait", stacks)
		} else if getCPUTime()-lastProgressCPUTime > maxCPUTimePerInstant {
			exitWithStacks("the simulated clock has stopped, because a loop never waits for it", stacks)
		}
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano())
}

// getStacks returns the stack of each goroutine in the bubble.
func getStacks() (stacks []string) {
	buffer := make([]byte, maxStackBytes)
	for stack := range strings.SplitSeq(string(buffer[:runtime.Stack(buffer, true)]), "\n\n") {
		if strings.Contains(getState(stack), "synctest bubble") {
			stacks = append(stacks, stack)
		}
	}
	return stacks
}

func getState(stack string) string {
	header, _, _ := strings.Cut(stack, "\n")
	return header
}

func isWaitingForMutex(stack string) bool { return strings.Contains(getState(stack), "Mutex.") }

// isClockStopped reports whether a goroutine waits for a mutex, and no goroutine can run before time passes.
func isClockStopped(stacks []string) bool {
	hasMutexWaiter := false
	for _, stack := range stacks {
		if isWaitingForMutex(stack) {
			hasMutexWaiter = true
		} else if !strings.Contains(getState(stack), "(durable)") {
			return false
		}
	}
	return hasMutexWaiter
}

// exitWithStacks prints the stacks that do not wait for the clock, and saves all of them in a file.
func exitWithStacks(reason string, stacks []string) {
	fmt.Println(reason)
	for _, stack := range stacks {
		if !strings.Contains(getState(stack), "(durable)") {
			fmt.Printf("\n%s\n", stack)
		}
	}
	if file, err := os.CreateTemp("", "genpin-simulation-stacks-"); err == nil {
		fmt.Fprintln(file, strings.Join(stacks, "\n\n"))
		fmt.Println("\nall stacks are in", file.Name())
	}
	os.Exit(1)
}
