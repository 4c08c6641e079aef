package fault

import (
	"os"
	"os/signal"
	"syscall"
)

// Process is what a failpoint ends or stops.
type Process interface {
	// Crash ends the process. If it returns, nothing that the node does afterwards has an effect.
	Crash()
	// Suspend stops the process, and returns once it has been resumed.
	Suspend()
}

// SystemProcess is the calling process of the operating system. Signals are delivered asynchronously, so its methods
// block to make sure that the goroutine does not pass the failpoint.
type SystemProcess struct{}

// Crash implements Process.
func (SystemProcess) Crash() {
	signalSelf(syscall.SIGKILL)
	select {}
}

// Suspend implements Process.
func (SystemProcess) Suspend() {
	resumed := make(chan os.Signal, 1)
	signal.Notify(resumed, syscall.SIGCONT)
	defer signal.Stop(resumed)
	signalSelf(syscall.SIGSTOP)
	<-resumed
}

func signalSelf(number syscall.Signal) {
	if err := syscall.Kill(os.Getpid(), number); err != nil {
		panic(err)
	}
}
