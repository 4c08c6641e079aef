package local

import (
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

func TestUnreadableFileIsCorruption(t *testing.T) {
	for name, getPathPrefix := range map[string]func(*Backend) string{
		"checkpoint": func(b *Backend) string { return b.files.directory },
		"log":        func(b *Backend) string { return b.disk.log.directory },
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			b := newBackend(t, fs, "/replica")
			_, err := b.Load(t.Context())
			require.NoError(t, err)
			require.NoError(t, b.Commit(t.Context(), newBatch(t, 1, 0, 1, []byte("value"))))
			pathPrefix := getPathPrefix(b)
			closeDisk(t, b.disk)

			var hasFailed atomic.Bool
			b = newBackend(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				isRead := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
				if isRead && strings.HasPrefix(op.Path, pathPrefix) && !hasFailed.Swap(true) {
					return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
				}
				return nil
			})), "/replica")
			_, err = b.Load(t.Context())
			require.ErrorIs(t, err, storekit.ErrCorrupt)

			require.NoError(t, b.Restore(t.Context(), &genpinv1.ReplicaState{}, readNoChunk))
			require.NoError(t, b.Commit(t.Context(), newBatch(t, 1, 0, 1, []byte("value"))))
			state, err := b.Load(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, 1, state.Generation)
		})
	}
}
