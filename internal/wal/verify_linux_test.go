package wal

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// countBlockReads returns the number of blocks that action reads from a device.
func countBlockReads(t *testing.T, action func()) int64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	action()
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	return after.Inblock - before.Inblock
}

// Damage under a cached page would otherwise be found only after a reboot.
func TestVerifyReadsCachedRecordsFromTheDisk(t *testing.T) {
	log, err := Open(vfs.Default, t.TempDir(), Options{}, func(Position, []byte) error { return nil })
	require.NoError(t, err)
	defer log.Close()
	position, err := log.Append(make([]byte, 256<<10))
	require.NoError(t, err)
	require.NoError(t, log.Sync())

	require.NoError(t, unix.Fadvise(int(log.file.Fd()), 0, 0, unix.FADV_DONTNEED))
	if countBlockReads(t, func() { _, err = log.Read(position) }) == 0 {
		t.Skip("the temporary directory is not on a block device")
	}
	require.NoError(t, err)
	require.Positive(t, countBlockReads(t, func() { _, _, err = log.Verify(position, 1<<20) }))
	require.NoError(t, err)
}
