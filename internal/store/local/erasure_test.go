package local

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRemovalOfTheLastShardRemovesALogThatWasNeverOpened(t *testing.T) {
	fs := vfs.NewMem()
	b := newBackend(t, fs, "/replica")
	_, err := b.Load(t.Context())
	require.NoError(t, err)
	require.NoError(t, b.Commit(t.Context(), newBatch(t, 1, 0, 1, []byte("value"))))
	closeDisk(t, b.disk)

	b = newBackend(t, fs, "/replica")
	require.NoError(t, b.disk.RemoveBackend(b))
	names, err := fs.List("/replica")
	require.NoError(t, err)
	require.Empty(t, names)

	state, err := b.disk.OpenBackend(b.shard).Load(t.Context())
	require.NoError(t, err)
	require.Zero(t, state.Generation)
}
