package vectortest

import (
	"syscall"
	"time"
)

// MeasureProcessTime returns the CPU time of the process so far.
func MeasureProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
