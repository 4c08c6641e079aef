package backup

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestRemovedBackupIsFreedBeforeTheNextIsWritten(t *testing.T) {
	const dataBytes = 1 << 20
	ctx, directory := t.Context(), t.TempDir()
	repository := openMarkedHistory(t, "file://"+directory, 1).GetBackups(&genpinv1.ShardIdentity{ClusterId: "test", Store: genpinv1.Store_STORE_GRAPH})
	key := repository.prefix + "old" + checkpointSuffix
	path := filepath.Join(directory, key)
	require.NoError(t, repository.writeBytes(ctx, key, make([]byte, dataBytes)))
	// The gradual truncation of this sparse file takes 10 s.
	require.NoError(t, os.Truncate(path, 1<<30))
	// An O_PATH descriptor shows the allocation without counting as an open file.
	descriptor, err := unix.Open(path, unix.O_PATH, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	require.NoError(t, repository.removeObject(ctx, key))

	var status unix.Stat_t
	err = repository.WriteBackup(ctx, 1, Backup{}, func(io.Writer) error { return cmp.Or(unix.Fstat(descriptor, &status), io.ErrShortWrite) }, func() {})
	require.ErrorIs(t, err, io.ErrShortWrite)
	require.Less(t, status.Blocks*512, int64(dataBytes))
}
