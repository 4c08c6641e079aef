package local

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
)

// Each shard's keys lie in one page, so one read gets them all. That read returns only once every shard has begun its own.
func TestCommitReadsAllGenerationsAndShardsAtOnce(t *testing.T) {
	const shardCount, keyCount = 3, 8
	var isCommitting atomic.Bool
	var firstReads sync.WaitGroup
	firstReads.Add(shardCount)
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isCommitting.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".segment") {
			firstReads.Done()
			firstReads.Wait()
		}
		return nil
	}))
	pool := mvcc.NewDiskPool(0)
	t.Cleanup(pool.Close)
	d := openDisk(t, fs, "/host", nil)
	d.options.OpenEngine = func(directory string) (mvcc.Engine, error) { return mvcc.NewDiskEngine(pool, fs, directory), nil }
	backends := openShards(t, d, shardCount)
	var first, second []*genpinv1.CommitBatch
	for shard := range uint32(shardCount) {
		batch := newBatch(t, 1, 0, keyCount, []byte("old"))
		batch.Shard = &shard
		first = append(first, batch)
		batch = &genpinv1.CommitBatch{Shard: &shard, HistoryId: 1, AfterGeneration: 1, ThroughGeneration: 1 + keyCount, Floor: 1}
		for index := range keyCount {
			batch.Slices = append(batch.Slices, newBatch(t, uint64(2+index), index, 1, []byte("new")).Slices...)
		}
		second = append(second, batch)
	}
	commitBatches(t, d, backends, first, shardCount)
	for _, b := range backends {
		require.NoError(t, b.flushWithoutManifest(t.Context()))
	}

	isCommitting.Store(true)
	commitBatches(t, d, backends, second, shardCount)
	require.EqualValues(t, shardCount, pool.GetReadCount(mvcc.ReadForCommit))
}
