package wait

import "sync/atomic"

// maxIdleWorkers bounds the goroutines that a burst of tasks leaves behind.
const maxIdleWorkers = 16

// Workers runs each task at once, on a goroutine that an earlier task has left if there is one. A new goroutine
// would copy its stack several times as that grows, which costs about 10 µs for a deep task.
type Workers struct {
	tasks     chan func()
	idleCount atomic.Int32
	stopped   chan struct{}
}

// NewWorkers returns Workers, which the caller must stop.
func NewWorkers() *Workers { return &Workers{tasks: make(chan func()), stopped: make(chan struct{})} }

// Go starts task, and never blocks.
func (w *Workers) Go(task func()) {
	select {
	case w.tasks <- task:
	default:
		go w.runTasks(task)
	}
}

func (w *Workers) runTasks(task func()) {
	for task != nil {
		task()
		task = nil
		if w.idleCount.Add(1) <= maxIdleWorkers {
			select {
			case task = <-w.tasks:
			case <-w.stopped:
			}
		}
		w.idleCount.Add(-1)
	}
}

// Stop makes every goroutine end with its task, also those of later calls of Go. It does not wait for them.
func (w *Workers) Stop() { close(w.stopped) }
