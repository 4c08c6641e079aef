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
	cpusPerPermit = 6
	// test/faults holds a permit for minutes, and the other packages must not spend their time limit behind it.
	minPermitCount     = 2
	permitPollInterval = 100 * time.Millisecond
)

// acquirePermit waits until few enough packages of this user run clusters. Closing the file, or the end of the
// process, releases the permit.
func acquirePermit() (*os.File, error) {
	for ; ; time.Sleep(permitPollInterval) {
		for index := range max(minPermitCount, runtime.NumCPU()/cpusPerPermit) {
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
