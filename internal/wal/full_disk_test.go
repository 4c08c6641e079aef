package wal

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// shortWriteFS cuts each write off at maxFileBytes, with ENOSPC, and cannot create a file that is larger than a segment header.
type shortWriteFS struct {
	vfs.FS
	maxFileBytes int64
}

func (f *shortWriteFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return shortWriteFile{file, f}, err
}

func (f *shortWriteFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return shortWriteFile{file, f}, err
}

type shortWriteFile struct {
	vfs.File
	fs *shortWriteFS
}

func (f shortWriteFile) Write(data []byte) (int, error) {
	if len(data) > segmentHeaderBytes {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func (f shortWriteFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data[:min(int64(len(data)), max(f.fs.maxFileBytes-offset, 0))], offset)
	if err == nil && count < len(data) {
		err = syscall.ENOSPC
	}
	return count, err
}

func TestLogOpensWithoutACopyAfterTheDiskFilled(t *testing.T) {
	fs := &shortWriteFS{FS: vfs.NewMem(), maxFileBytes: 64 << 10}
	log, expected, _ := writeLog(t, fs, Options{}, 5)
	for range 10 {
		_, err := log.Append(bytes.Repeat([]byte{1}, 10<<10))
		requireNoError(t, err)
	}
	if err := log.Close(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Close returned %v, expected ENOSPC", err)
	}
	log, replayed, err := openAndReplay(fs, Options{})
	requireNoError(t, err)
	requireNoError(t, log.Close())
	if !slices.EqualFunc(replayed, expected, bytes.Equal) {
		t.Errorf("replayed %d records, expected the %d synced ones", len(replayed), len(expected))
	}
}

func TestFullDiskAtAnyOperationLosesNoSyncedRecord(t *testing.T) {
	for failingCount := 1; ; failingCount++ {
		disk, remainingCount := vfs.NewMem(), failingCount
		fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingCount--; remainingCount == 0 {
				return syscall.ENOSPC
			}
			return nil
		}))
		var appended [][]byte
		syncedCount := 0
		log, _, err := openAndReplay(fs, Options{SegmentBytes: 100})
		for index := 0; err == nil && index < 12; index++ {
			appended = append(appended, bytes.Repeat([]byte{byte(index)}, 30))
			if _, err = log.Append(appended[index]); err == nil && index%4 == 3 {
				if err = log.Sync(); err == nil {
					syncedCount = len(appended)
				}
			}
		}
		if remainingCount > 0 {
			return
		}
		_, replayed, err := openAndReplay(disk, Options{})
		requireNoError(t, err)
		if len(replayed) < syncedCount || !slices.EqualFunc(replayed, appended[:len(replayed)], bytes.Equal) {
			t.Fatalf("after a failure of operation %d, replayed %d records, expected a prefix of at least %d", failingCount, len(replayed), syncedCount)
		}
	}
}
