package simulation

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"
)

const (
	watchdogInterval = time.Second
	maxStackBytes    = 64 << 20
)

// watchProgress runs outside the bubble until done is closed. It ends the process if its parent has ended, or if the
// clock has stopped for good. It judges that by the states of the goroutines, so a slow machine cannot trigger it.
func watchProgress(progress *atomic.Int64, done <-chan struct{}) {
	parentID := os.Getppid()
	for previous := int64(-1); ; {
		select {
		case <-done:
			return
		case <-time.After(watchdogInterval):
		}
		if os.Getppid() != parentID {
			os.Exit(1)
		}
		current := progress.Load()
		if current == previous {
			if stacks := getStacks(); isClockStopped(stacks) {
				exitWithStacks("the simulated clock has stopped, because a sync.Mutex is held across a wait; see wait.Mutex", stacks)
			}
		}
		previous = current
	}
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

// exitWithStacks prints the stacks that wait for a mutex, and saves all of them in a file.
func exitWithStacks(reason string, stacks []string) {
	fmt.Println(reason)
	for _, stack := range stacks {
		if isWaitingForMutex(stack) {
			fmt.Printf("\n%s\n", stack)
		}
	}
	if file, err := os.CreateTemp("", "genpin-simulation-stacks-"); err == nil {
		fmt.Fprintln(file, strings.Join(stacks, "\n\n"))
		fmt.Println("\nall stacks are in", file.Name())
	}
	os.Exit(1)
}
