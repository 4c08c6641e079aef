package backup

import (
	"context"
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"
	"gocloud.dev/blob/driver"
	"gocloud.dev/gcerrors"

	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/storekit"
)

// unreadableBucket opens every object, and fails its reads with errno.
type unreadableBucket struct {
	driver.Bucket
	errno syscall.Errno
}

func (b unreadableBucket) NewRangeReader(context.Context, string, int64, int64, *driver.ReaderOptions) (driver.Reader, error) {
	return failingReader{err: &fs.PathError{Op: "read", Err: b.errno}}, nil
}

func (unreadableBucket) ErrorCode(error) gcerrors.ErrorCode { return gcerrors.Unknown }
func (unreadableBucket) Close() error                       { return nil }

type failingReader struct {
	driver.Reader
	err error
}

func (r failingReader) Read([]byte) (int, error) { return 0, r.err }
func (failingReader) Close() error               { return nil }

func TestOnlyEIOMarksAnUnreadableBackupAsCorrupt(t *testing.T) {
	for errno, isCorrupt := range map[syscall.Errno]bool{syscall.EIO: true, syscall.ETIMEDOUT: false, syscall.EACCES: false} {
		bucket := blob.NewBucket(unreadableBucket{errno: errno})
		r := &Repository{location: &location{bucket: bucket, directory: t.TempDir()}}
		input, err := r.OpenBackup(t.Context(), Backup{name: "backup"})
		require.NoError(t, err)
		_, err = checkpoint.NewReader(input, testShard)
		require.ErrorIs(t, err, errno)
		require.Equal(t, isCorrupt, errors.Is(err, storekit.ErrCorrupt), "%v", err)
		require.NoError(t, errors.Join(input.Close(), bucket.Close()))
	}
}
