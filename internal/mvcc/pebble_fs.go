package mvcc

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const diskFullRetryInterval = 100 * time.Millisecond

// scratchFS makes Pebble's writes wait for disk space. Pebble itself would
// repeat a failed flush without pause, and end the process if it cannot write
// its manifest.
type scratchFS struct {
	vfs.FS
	// isWaitingDisabled is set while the engine opens and closes.
	isWaitingDisabled atomic.Bool
	// waitingCount is the number of writes that wait for space.
	waitingCount atomic.Int64
	writtenBytes atomic.Int64
}

func (s *scratchFS) getDiskFullError() error {
	if s.waitingCount.Load() == 0 {
		return nil
	}
	return fmt.Errorf("mvcc: Pebble cannot flush or compact: %w", syscall.ENOSPC)
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// retryWhileFull calls write until it returns another result than a full disk.
func (s *scratchFS) retryWhileFull(write func() error) error {
	err := write()
	if !isDiskFull(err) {
		return err
	}
	s.waitingCount.Add(1)
	defer s.waitingCount.Add(-1)
	for isDiskFull(err) && !s.isWaitingDisabled.Load() {
		time.Sleep(diskFullRetryInterval)
		err = write()
	}
	return err
}

// Create implements vfs.FS.
func (s *scratchFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := s.retryWhileFull(func() (err error) {
		file, err = s.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &scratchFile{File: file, files: s}, nil
}

// Unwrap implements vfs.FS.
func (s *scratchFS) Unwrap() vfs.FS { return s.FS }

type scratchFile struct {
	vfs.File
	files *scratchFS
}

func (f *scratchFile) Write(data []byte) (writtenCount int, err error) {
	err = f.files.retryWhileFull(func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	f.files.writtenBytes.Add(int64(writtenCount))
	return writtenCount, err
}
