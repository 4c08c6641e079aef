package backup

import (
	"errors"
	"io"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
)

func writeSingleRowBackups(t *testing.T, r *Repository, generations ...uint64) {
	for _, generation := range generations {
		require.NoError(t, r.WriteBackup(t.Context(), generation, Backup{}, func(output io.Writer) error {
			return checkpoint.Write(t.Context(), output, r.shard, singleRowSnapshot{generation, 1}, nil)
		}, func() {}))
	}
}

func TestBackupsOfAnAncestorServeUntilEveryKeyHasTwoNewerOnes(t *testing.T) {
	runForEachBucket(t, func(t *testing.T, bucketURL string) {
		history := openMarkedHistory(t, bucketURL, 1)
		initial := history.GetBackups(testShard)
		writeBackups := func(id cluster.ShardID, generations ...uint64) {
			writeSingleRowBackups(t, initial.getRelative(id), generations...)
		}
		writeBackups(cluster.ShardID{}, 1, 2)
		writeBackups(cluster.ShardID{Index: 0, SplitCount: 1}, 3, 4)
		writeBackups(cluster.ShardID{Index: 2, SplitCount: 2}, 5, 6)
		shards, err := history.ListShards(t.Context(), testShard.Store, 1)
		require.NoError(t, err)
		require.Len(t, shards, 4)
		for index, expected := range [][]uint64{{4, 3, 2, 1}, {4, 3, 2, 1}, {6, 5, 2, 1}, {2, 1}} {
			r := history.GetBackups(shards[index])
			backups, err := r.ListUsableBackups(t.Context())
			require.NoError(t, err)
			require.Len(t, backups, len(expected))
			for position, backup := range backups {
				require.Equal(t, expected[position], backup.Generation)
			}
			input, err := r.OpenBackup(t.Context(), backups[len(backups)-1])
			require.NoError(t, err)
			reader, err := checkpoint.NewReader(input, shards[index])
			require.NoError(t, err)
			_, err = reader.ReadChunk()
			require.Equal(t, cluster.GetKeyShard("key", 4) != index, errors.Is(err, io.EOF), "error: %v", err)
			require.NoError(t, input.Close())
		}

		countInitialObjects := func(archivedGeneration uint64) int {
			segment := Segment{Through: archivedGeneration, Complete: archivedGeneration}
			require.NoError(t, history.GetArchive(0).WriteSegment(t.Context(), segment, nil))
			require.NoError(t, history.GetBackups(shards[3]).RemoveReplacedBackups(t.Context(), 1, nil))
			_, objectCount := listGenerations(t, initial)
			return objectCount
		}
		writeBackups(cluster.ShardID{Index: 3, SplitCount: 2}, 8)
		require.Equal(t, 4, countInitialObjects(6))
		writeBackups(cluster.ShardID{Index: 3, SplitCount: 2}, 9)
		require.Equal(t, 4, countInitialObjects(7))
		require.Zero(t, countInitialObjects(8))
	})
}

// K1960: a replica that had not divided the shard went on with its backups, and the archive was trimmed to those.
func TestOlderBackupsOfTheHalvesDoNotReplaceThoseOfTheShard(t *testing.T) {
	runForEachBucket(t, func(t *testing.T, bucketURL string) {
		history := openMarkedHistory(t, bucketURL, 1)
		initial := history.GetBackups(testShard)
		halves := cluster.ShardID{}.GetHalves()
		require.NoError(t, history.GetArchive(0).WriteSegment(t.Context(), Segment{Through: 20, Complete: 20}, nil))
		writeSingleRowBackups(t, initial, 10, 11)
		for _, generation := range []uint64{3, 4, 10, 11, 12} {
			for index, id := range halves {
				writeSingleRowBackups(t, initial.getRelative(id), generation)
				require.NoError(t, initial.getRelative(id).RemoveReplacedBackups(t.Context(), 1, nil))
				_, objectCount := listGenerations(t, initial)
				require.Equal(t, generation == 12 && index == 1, objectCount == 0, "after generation %d of half %d", generation, index)
			}
		}
	})
}

// K1961: after a rollback of all disks, the location had descendants of a shard that no host had divided.
func TestBackupsOfDescendantsHoldErasureBack(t *testing.T) {
	runForEachBucket(t, func(t *testing.T, bucketURL string) {
		initial := openMarkedHistory(t, bucketURL, 1).GetBackups(testShard)
		quarter := initial.getRelative(cluster.ShardID{Index: 3, SplitCount: 2})
		quarter.SetErasedGeneration(2)
		writeSingleRowBackups(t, quarter, 3)
		initial.SetErasedGeneration(5)
		writeSingleRowBackups(t, initial, 6, 7)
		for id, expected := range map[cluster.ShardID][2]uint64{
			{}:                        {math.MaxUint64, 2},
			{Index: 0, SplitCount: 1}: {0, 5},
			{Index: 1, SplitCount: 1}: {math.MaxUint64, 2},
			{Index: 3, SplitCount: 2}: {3, 2},
		} {
			newest, reached, err := initial.getRelative(id).FindUnerasedGeneration(t.Context(), 5)
			require.NoError(t, err)
			require.Equal(t, expected, [2]uint64{newest, reached}, "shard %v", id)
		}
	})
}
