//go:build !linux

package supervisor

import (
	"fmt"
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
