package mvcc_test

import (
	"crypto/rand"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
)

func TestKeyCompactionsOfAHostShareAWriteRate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		limiter := mvcc.NewCompactionLimiter()
		var engines [2]mvcc.Engine
		var tableCount atomic.Int64
		for index := range engines {
			fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
					tableCount.Add(1)
				}
				return nil
			}))
			engines[index] = openEngineWithCollectedSubkeys(t, mvcc.PebbleOptions{FS: fs, CompactionLimiter: limiter}, new(atomic.Int64))
		}
		// The compaction flushes this value, which takes 2 s at keyCompactionBytesPerSecond.
		value := make([]byte, 8<<20)
		_, _ = rand.Read(value)
		_, err := engines[0].Apply(3, mvcc.Mutation{Key: []byte("hub"), Subkey: []byte("d"), Value: value})
		require.NoError(t, err)
		countTablesAfterScan := func(engine mvcc.Engine, delay time.Duration) int64 {
			synctest.Wait()
			tableCount.Store(0)
			_, err := engine.Scan([]byte("hub"), 2, mvcc.ScanOptions{}, new(mvcc.Rows))
			require.NoError(t, err)
			time.Sleep(delay)
			synctest.Wait()
			return tableCount.Load()
		}
		require.Positive(t, countTablesAfterScan(engines[0], 0))
		require.Zero(t, countTablesAfterScan(engines[1], 1500*time.Millisecond))
		require.Positive(t, countTablesAfterScan(engines[1], time.Minute))
	})
}
