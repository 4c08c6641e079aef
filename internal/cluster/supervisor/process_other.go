//go:build !linux

package supervisor

import (
	"fmt"
	"os/exec"
	"strconv"
	"syscall"
)

// newProcessAttributes puts a child in its own process group, so that Ctrl-C reaches only the supervisor.
// If the supervisor ends while the child is paused, the kernel sends that orphaned group SIGHUP and SIGCONT.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}

func setThreadCPUs(cpus []int) error {
	return fmt.Errorf("use CPUs %v: CPU sets need Linux", cpus)
}

// readProcessState returns the kernel's one-letter state of a process.
func readProcessState(pid int) (byte, error) {
	output, err := exec.Command("ps", "-o", "state=", "-p", strconv.Itoa(pid)).Output()
	if err != nil {
		return 0, err
	}
	return output[0], nil
}
