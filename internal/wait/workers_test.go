package wait

import (
	"sync"
	"testing"

	"go.uber.org/goleak"
)

// The tasks of a round wait for each other, so the test ends only if all run at once.
func TestWorkersRunTasksConcurrentlyAndEnd(t *testing.T) {
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	const roundCount, taskCount = 3, 2 * maxIdleWorkers
	workers := NewWorkers()
	var finished sync.WaitGroup
	for round := range roundCount {
		if round == roundCount-1 {
			workers.Stop()
		}
		finished.Add(taskCount)
		started := new(sync.WaitGroup)
		started.Add(taskCount)
		for range taskCount {
			workers.Go(func() {
				started.Done()
				started.Wait()
				finished.Done()
			})
		}
		started.Wait()
	}
	finished.Wait()
}
