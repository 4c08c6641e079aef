package mvcc_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/wait"
)

// measureHubWrites puts edgeCount subkeys of one key, deletes them, and puts them again. It returns the CPU time that each
// of the three generations took for one subkey, including its collection and, if isFlushed is set, its flush.
func measureHubWrites(t *testing.T, edgeCount int, isFlushed bool) (times []time.Duration) {
	engine := mvcc.NewSmallDiskEngine(newPool(t, 8<<20), vfs.NewMem(), engineDirectory)
	defer engine.Close()
	require.NoError(t, engine.FinishImport(0, 0))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for index, isDelete := range []bool{false, true, false} {
		generation := uint64(index + 1)
		startTime := wait.GetThreadTime()
		for edge := range edgeCount {
			_, err := engine.Apply(generation, mvcc.Mutation{Key: []byte("hub"), Subkey: fmt.Appendf(nil, "%05d", edge), Delete: isDelete})
			require.NoError(t, err)
		}
		hasMore, err := engine.Collect(generation, 3*edgeCount)
		require.NoError(t, err)
		require.False(t, hasMore)
		if isFlushed {
			_, err := runFlush(engine.Freeze())
			require.NoError(t, err)
		}
		times = append(times, (wait.GetThreadTime()-startTime)/time.Duration(edgeCount))
	}
	require.EqualValues(t, edgeCount, engine.GetStatistics().VersionCount)
	return times
}

// A write that passed the deleted subkeys would take sizeFactor times as long in the larger hub.
func TestDiskEngineWorkIsLinearInDeletedSubkeys(t *testing.T) {
	const edgeCount, sizeFactor, maxTimeFactor = 500, 64, 16
	for _, isFlushed := range []bool{false, true} {
		smallTimes := measureHubWrites(t, edgeCount, isFlushed)
		for index, largeTime := range measureHubWrites(t, sizeFactor*edgeCount, isFlushed) {
			t.Logf("isFlushed=%t, generation %d: %v and %v for a subkey", isFlushed, index+1, smallTimes[index], largeTime)
			require.Less(t, largeTime, maxTimeFactor*smallTimes[index])
		}
	}
}
