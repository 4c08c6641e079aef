package faults

import (
	"bytes"
	"fmt"
	"os"
)

// readProcessState returns the kernel's one-letter state of a process.
func readProcessState(pid int) (byte, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0, err
	}
	return content[bytes.LastIndex(content, []byte(") "))+2], nil
}
