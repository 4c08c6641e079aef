//go:build !linux

package faults

import (
	"os/exec"
	"strconv"
)

// readProcessState returns the kernel's one-letter state of a process.
func readProcessState(pid int) (byte, error) {
	output, err := exec.Command("ps", "-o", "state=", "-p", strconv.Itoa(pid)).Output()
	if err != nil {
		return 0, err
	}
	return output[0], nil
}
