package local

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wal"
)

const format1Generations = 4

var format1Shard = &genpinv1.ShardIdentity{Shard: 5}

// writeFormat1 writes one key in each generation to /host/data. If hasCheckpoint is set, the first is in a checkpoint.
func writeFormat1(t *testing.T, hasCheckpoint bool) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	log, err := wal.Open(fs, "/host/data/log", wal.Options{}, nil)
	require.NoError(t, err)
	for generation := uint64(1); generation <= format1Generations; generation++ {
		batch := newBatch(t, generation, int(generation), 1, nil)
		batch.Shard = nil
		_, err := log.Append(encodeBatch(t, batch))
		require.NoError(t, errors.Join(err, log.Sync()))
		if !hasCheckpoint || generation > 1 {
			continue
		}
		source, _, err := loadRecords(t, encodeBatch(t, newBatch(t, 1, 1, 1, nil)))
		require.NoError(t, err)
		snapshot, err := source.openSnapshot(0)
		require.NoError(t, err)
		_, err = checkpointFiles{fs, "/host/data"}.writeFile(log.GetEndPosition(), func(output io.Writer) error {
			return checkpoint.Write(t.Context(), output, format1Shard, snapshot, nil)
		})
		snapshot.Close()
		require.NoError(t, err)
	}
	require.NoError(t, log.Close())
	return fs
}

func TestFormat1SurvivesCrashAtEveryStepOfMigration(t *testing.T) {
	for _, hasCheckpoint := range []bool{false, true} {
		t.Run(fmt.Sprint("checkpoint ", hasCheckpoint), func(t *testing.T) {
			fs := writeFormat1(t, hasCheckpoint)
			var crashed []*vfs.MemFS
			recording := errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
				// The first clone is a power loss, and the second a killed process.
				crashed = append(crashed, fs.CrashClone(vfs.CrashCloneCfg{}), cloneWhole(t, fs))
				return nil
			}))
			_, err := Open(Options{FS: recording, Directory: "/host", Format1Shard: format1Shard})
			require.NoError(t, err)
			require.NotEmpty(t, crashed)
			for _, disk := range append(crashed, fs) {
				d := openDisk(t, disk, "/host", format1Shard)
				shards, err := d.ListShards()
				require.NoError(t, err)
				require.Equal(t, []cluster.ShardID{{Index: format1Shard.Shard}}, shards)
				// Shard 0 must not take the records that name no shard.
				added := d.OpenBackend(&genpinv1.ShardIdentity{})
				migrated := d.OpenBackend(format1Shard)
				state, err := migrated.Load(t.Context())
				require.NoError(t, err)
				require.EqualValues(t, format1Generations, state.Generation)
				require.EqualValues(t, format1Generations, migrated.GetEngine().GetStatistics().VersionCount)
				state, err = added.Load(t.Context())
				require.NoError(t, err)
				require.Zero(t, state.Generation)
			}
		})
	}
}

func cloneWhole(t *testing.T, fs *vfs.MemFS) *vfs.MemFS {
	clone := vfs.NewMem()
	_, err := vfs.Clone(fs, clone, "/host", "/host")
	require.NoError(t, err)
	return clone
}
