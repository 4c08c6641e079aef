package mvcc_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/store/mvcc"
	"github.com/bilmora/genpin/internal/store/mvcc/mvcctest"
)

// The small cache makes the suite flush and compact.
func TestPebbleEngine(t *testing.T) {
	t.Parallel()
	mvcctest.Run(t, func(t *testing.T) mvcc.Engine {
		engine, err := mvcc.OpenPebbleEngine(mvcc.PebbleOptions{FS: vfs.NewMem(), Directory: "engine", CacheBytes: 2 << 20})
		require.NoError(t, err)
		return engine
	})
}

func TestPebbleDirectoryIsScratch(t *testing.T) {
	fs := vfs.NewMem()
	require.NoError(t, fs.MkdirAll("engine/stale", 0o700))
	engine, err := mvcc.OpenPebbleEngine(mvcc.PebbleOptions{FS: fs, Directory: "engine"})
	require.NoError(t, err)
	names, err := fs.List("engine")
	require.NoError(t, err)
	require.NotContains(t, names, "stale")

	require.NoError(t, engine.Close())
	names, err = fs.List("")
	require.NoError(t, err)
	require.Empty(t, names)

	_, err = mvcc.OpenPebbleEngine(mvcc.PebbleOptions{FS: fs})
	require.ErrorContains(t, err, "Directory")
}
