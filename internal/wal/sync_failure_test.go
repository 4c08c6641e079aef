package wal

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pageCacheFS models Linux after a failed fsync: the unwritten bytes stay readable, but count as clean, so no later
// fsync writes them. Writing them again does not help either, as on ext4, where their extents stay unwritten.
type pageCacheFS struct {
	vfs.FS
	failsSync bool
	// durableContents has the disk's version of each file whose fsync has failed, by path.
	durableContents map[string][]byte
	syncedContents  map[string][]byte
	t               *testing.T
}

func newPageCacheFS(t *testing.T) *pageCacheFS {
	return &pageCacheFS{FS: vfs.NewMem(), durableContents: map[string][]byte{}, syncedContents: map[string][]byte{}, t: t}
}

func (f *pageCacheFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return pageCacheFile{File: file, fs: f, path: path}, err
}

func (f *pageCacheFS) Rename(oldPath, newPath string) error {
	delete(f.durableContents, newPath)
	return f.FS.Rename(oldPath, newPath)
}

// evictPages replaces the cached contents by the disk's, as memory pressure or a reboot does.
func (f *pageCacheFS) evictPages() {
	for path, contents := range f.durableContents {
		writeRawFile(f.t, f.FS, path, contents)
	}
	clear(f.durableContents)
}

type pageCacheFile struct {
	vfs.File
	fs   *pageCacheFS
	path string
}

func (f pageCacheFile) SyncData() error {
	if f.fs.failsSync {
		f.fs.durableContents[f.path] = f.fs.syncedContents[f.path]
		return syscall.EIO
	}
	f.fs.syncedContents[f.path] = readRawFile(f.fs.t, f.fs.FS, f.path)
	return nil
}

func TestRecordsReplayedAfterFailedSyncAreDurable(t *testing.T) {
	fs := newPageCacheFS(t)
	log, _, _ := writeLog(t, fs, Options{}, 5)
	fs.failsSync = true
	_, err := log.Append(bytes.Repeat([]byte("unwritten"), 1000))
	requireNoError(t, err)
	if err := log.Close(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Close returned %v, expected EIO", err)
	}
	fs.failsSync = false

	log, expected, err := openAndReplay(fs, Options{})
	requireNoError(t, err)
	expected = append(expected, []byte("acknowledged"))
	_, err = log.Append([]byte("acknowledged"))
	requireNoError(t, errors.Join(err, log.Close()))

	fs.evictPages()
	log, replayed, err := openAndReplay(fs, Options{})
	requireNoError(t, err)
	requireNoError(t, log.Close())
	if !slices.EqualFunc(replayed, expected, bytes.Equal) {
		t.Errorf("replayed %d records after the eviction, expected the %d from before it", len(replayed), len(expected))
	}
}
