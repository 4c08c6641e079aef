package fault

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/fault/faultpb"
)

func setFaults(t *testing.T, injector *Injector, request *faultpb.SetFaultsRequest) *faultpb.SetFaultsResponse {
	t.Helper()
	response, err := injector.SetFaults(context.Background(), request)
	require.NoError(t, err)
	return response
}

// The model is two byte slices: what the process sees, and what a power failure would leave.
func TestOnlySyncedWritesReachTheDisk(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		fileSystem := NewFS(vfs.Default, NewInjector(SystemProcess{}))
		path := filepath.Join(t.TempDir(), "file")
		file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		visible, durable := []byte{}, []byte{}
		for step := range 60 {
			switch random.IntN(10) {
			case 0:
				require.NoError(t, file.SyncData())
				durable = bytes.Clone(visible)
			case 1:
				require.NoError(t, file.Close())
				require.NoError(t, fileSystem.Rename(path, path+"x"))
				path += "x"
				file, err = fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
			default:
				data, offset := bytes.Repeat([]byte{byte(step + 1)}, 1+random.IntN(700)), random.IntN(len(visible)+50)
				_, err := file.WriteAt(data, int64(offset))
				require.NoError(t, err)
				visible = append(visible, make([]byte, max(0, offset+len(data)-len(visible)))...)
				copy(visible[offset:], data)
			}
			reader, err := fileSystem.Open(path)
			require.NoError(t, err)
			content, err := io.ReadAll(reader)
			require.NoError(t, errors.Join(err, reader.Close()))
			require.Equal(t, visible, content, "seed %d, step %d", seed, step)
			info, err := fileSystem.Stat(path)
			require.NoError(t, err)
			require.EqualValues(t, len(visible), info.Size())
			content, err = os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, durable, content, "seed %d, step %d", seed, step)
		}
		require.NoError(t, errors.Join(file.Close(), fileSystem.Flush()))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, visible, content)
	}
}

func TestPebbleKeepsItsDataThroughTheWrapper(t *testing.T) {
	options := &pebble.Options{FS: NewFS(vfs.Default, NewInjector(SystemProcess{}))}
	directory := t.TempDir()
	database, err := pebble.Open(directory, options)
	require.NoError(t, err)
	require.NoError(t, database.Set([]byte("flushed"), []byte("1"), pebble.NoSync))
	require.NoError(t, database.Flush())
	require.NoError(t, database.Set([]byte("logged"), []byte("1"), pebble.Sync))
	require.NoError(t, database.Close())

	database, err = pebble.Open(directory, &pebble.Options{})
	require.NoError(t, err)
	defer database.Close()
	for _, key := range []string{"flushed", "logged"} {
		_, closer, err := database.Get([]byte(key))
		require.NoError(t, err, key)
		closer.Close()
	}
}

func TestFullDiskRefusesWritesUntilLifted(t *testing.T) {
	injector := NewInjector(SystemProcess{})
	fileSystem, directory := NewFS(vfs.Default, injector), t.TempDir()
	file, err := fileSystem.Create(filepath.Join(directory, "file"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()

	setFaults(t, injector, &faultpb.SetFaultsRequest{DiskFull: new(true)})
	_, err = file.Write([]byte("x"))
	assert.ErrorIs(t, err, syscall.ENOSPC)
	_, err = fileSystem.Create(filepath.Join(directory, "other"), vfs.WriteCategoryUnspecified)
	assert.ErrorIs(t, err, syscall.ENOSPC)
	usage, err := fileSystem.GetDiskUsage(directory)
	require.NoError(t, err)
	assert.Zero(t, usage.AvailBytes)

	setFaults(t, injector, &faultpb.SetFaultsRequest{ClearAll: true})
	_, err = file.Write([]byte("x"))
	assert.NoError(t, err)
}

func TestStalledSyncBlocksUntilLifted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := NewInjector(SystemProcess{})
		file, err := NewFS(vfs.NewMem(), injector).Create("file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		setFaults(t, injector, &faultpb.SetFaultsRequest{SyncStalled: new(true)})
		synced := make(chan error, 1)
		go func() { synced <- file.Sync() }()
		synctest.Wait()
		assert.Empty(t, synced)
		setFaults(t, injector, &faultpb.SetFaultsRequest{SyncStalled: new(false)})
		assert.NoError(t, <-synced)
	})
}
