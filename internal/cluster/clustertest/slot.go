package clustertest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

const (
	// go test runs one package per CPU. That many clusters starve each other, and their gateways then refuse reads.
	cpusPerSlot = 6
	// test/faults holds a slot for minutes, and the other packages must not spend their time limit behind it.
	minSlotCount     = 2
	slotPollInterval = 100 * time.Millisecond
)

// acquireSlot waits until few enough packages of this user run clusters. Closing the file, or the end of the
// process, releases the slot.
func acquireSlot() (*os.File, error) {
	for ; ; time.Sleep(slotPollInterval) {
		for index := range max(minSlotCount, runtime.NumCPU()/cpusPerSlot) {
			path := filepath.Join(os.TempDir(), fmt.Sprintf("genpin-test-%d-%d.lock", os.Getuid(), index))
			file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
			if err != nil {
				return nil, err
			}
			if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
				return file, nil
			}
			file.Close()
			if !errors.Is(err, syscall.EWOULDBLOCK) {
				return nil, fmt.Errorf("lock %s: %w", path, err)
			}
		}
	}
}
