package supervisor

import (
	"bytes"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes puts a child in its own process group, so that Ctrl-C reaches only the supervisor.
// The parent-death signal also ends a child that is paused and so cannot notice its standard input closing.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func setThreadCPUs(cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return fmt.Errorf("use CPUs %v: %w", cpus, err)
	}
	return nil
}

// readProcessState returns the kernel's one-letter state of a process.
func readProcessState(pid int) (byte, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0, err
	}
	return content[bytes.LastIndex(content, []byte(") "))+2], nil
}
