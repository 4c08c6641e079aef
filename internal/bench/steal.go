package bench

import (
	"time"

	"github.com/prometheus/procfs"
)

// getStealTime returns the CPU time that the host has withheld from this machine since it booted. It is 0 on a
// system without /proc/stat.
func getStealTime() time.Duration {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := filesystem.Stat()
	return time.Duration(stat.CPUTotal.Steal * float64(time.Second))
}
