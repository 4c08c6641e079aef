package local

import (
	"fmt"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/store/mvcc"
	"github.com/bilmora/genpin/storekit"
)

func newBackend(t testing.TB, fs vfs.FS, directory string) *Backend {
	b := New(Options{
		FS: fs, Directory: directory, Shard: &genpinv1.ShardIdentity{}, Logger: slog.New(slog.DiscardHandler),
		OpenEngine: func() (mvcc.Engine, error) { return mvcc.NewMemoryEngine(), nil },
		Checkpoint: cluster.Checkpoint{Interval: time.Hour, LogSize: cluster.GiB},
	})
	t.Cleanup(func() { require.NoError(t, b.Close()) })
	return b
}

// newBatch returns one generation that writes count keys.
func newBatch(t testing.TB, generation uint64, firstKey, count int, value []byte) *genpinv1.CommitBatch {
	list := &genpinv1.MutationList{}
	for index := range count {
		list.Mutations = append(list.Mutations, &genpinv1.Mutation{Key: fmt.Appendf(nil, "customer-%d", firstKey+index), Subkey: []byte("profile"), Value: value})
	}
	encoded, err := list.MarshalVT()
	require.NoError(t, err)
	return &genpinv1.CommitBatch{
		HistoryId: 1, AfterGeneration: generation - 1, ThroughGeneration: generation, Floor: 1,
		Slices: []*genpinv1.GenerationSlice{{Generation: generation, LiveMutations: encoded}},
	}
}

// loadRecords starts a Backend on a log that holds records.
func loadRecords(t testing.TB, records ...[]byte) (*Backend, *genpinv1.ReplicaState, error) {
	b := newBackend(t, vfs.NewMem(), "/replica")
	_, err := b.Load(t.Context())
	require.NoError(t, err)
	for _, b.record = range records {
		require.NoError(t, b.writeRecord())
	}
	state, err := b.Load(t.Context())
	return b, state, err
}

func encodeBatch(t testing.TB, batch *genpinv1.CommitBatch) []byte {
	encoded, err := batch.MarshalVT()
	require.NoError(t, err)
	return encoded
}

func TestReplaySkipsRepeatedGenerations(t *testing.T) {
	first, second := newBatch(t, 1, 0, 1, []byte("1")), newBatch(t, 2, 0, 1, []byte("2"))
	second.Slices[0].Control = &genpinv1.StoreControl{BackfillGeneration: 2}
	b, state, err := loadRecords(t, encodeBatch(t, first), encodeBatch(t, second), encodeBatch(t, second))
	require.NoError(t, err)
	require.EqualValues(t, 2, state.Generation)
	require.EqualValues(t, 2, b.data.engine.GetStatistics().VersionCount)
}

func TestReplayRefusesGap(t *testing.T) {
	_, _, err := loadRecords(t, encodeBatch(t, newBatch(t, 1, 0, 1, nil)), encodeBatch(t, newBatch(t, 3, 0, 1, nil)))
	require.ErrorIs(t, err, storekit.ErrCorrupt)
}

// A record with a valid checksum and arbitrary content is either replayed or reported as corruption.
func FuzzReplay(f *testing.F) {
	batch := newBatch(f, 2, 0, 2, []byte("value"))
	f.Add(encodeBatch(f, batch))
	batch.Slices[0].Control = &genpinv1.StoreControl{BackfillGeneration: 2, OpenGeneration: 1}
	f.Add(encodeBatch(f, batch))
	f.Fuzz(func(t *testing.T, record []byte) {
		b, state, err := loadRecords(t, encodeBatch(t, newBatch(t, 1, 0, 2, nil)), record)
		if err != nil {
			require.ErrorIs(t, err, storekit.ErrCorrupt)
			require.NoError(t, b.Restore(t.Context(), &genpinv1.ReplicaState{}, func() ([]byte, error) { return nil, io.EOF }))
			return
		}
		require.NoError(t, b.replaceCheckpoint(t.Context()))
		reloaded, err := b.Load(t.Context())
		require.NoError(t, err)
		require.Equal(t, state.Generation, reloaded.Generation)
	})
}

func TestCheckpointTrigger(t *testing.T) {
	const mebibyte, logSize = 1 << 20, 1 << 30
	for name, test := range map[string]struct {
		usage diskUsage
		isDue bool
	}{
		"tiny shard":                   {diskUsage{mebibyte, mebibyte, 31 * mebibyte}, false},
		"tiny shard with minimum log":  {diskUsage{mebibyte, mebibyte, 32 * mebibyte}, true},
		"log below data size":          {diskUsage{100 * mebibyte, 100 * mebibyte, 99 * mebibyte}, false},
		"log at data size":             {diskUsage{100 * mebibyte, 100 * mebibyte, 100 * mebibyte}, true},
		"log at configured size":       {diskUsage{2 * logSize, 2 * logSize, logSize}, true},
		"huge shard":                   {diskUsage{20 * logSize, 20 * logSize, 9 * logSize}, false},
		"initial load":                 {diskUsage{5 * logSize, 0, 5*logSize + 100*mebibyte}, false},
		"checkpoint with large frames": {diskUsage{100 * mebibyte, 300 * mebibyte, mebibyte}, false},
	} {
		require.Equal(t, test.isDue, test.usage.isCheckpointDue(logSize, 1), name)
	}
}

// BenchmarkRestart measures the load, the checkpoint and both kinds of restart of 3 million keys on a real disk.
func BenchmarkRestart(b *testing.B) {
	const keyCount, batchKeys = 3_000_000, 10_000
	for _, valueBytes := range []int{100, 850} {
		b.Run(fmt.Sprint(valueBytes, "B"), func(b *testing.B) {
			var commitTime, replayTime, checkpointTime, importTime time.Duration
			measureStep := func(total *time.Duration, step func() error) {
				startedAt := time.Now()
				require.NoError(b, step())
				*total += time.Since(startedAt)
			}
			for b.Loop() {
				backend := newBackend(b, vfs.Default, b.TempDir())
				loadData := func() error {
					_, err := backend.Load(b.Context())
					return err
				}
				require.NoError(b, loadData())
				for index := range keyCount / batchKeys {
					batch := newBatch(b, uint64(index+1), index*batchKeys, batchKeys, make([]byte, valueBytes))
					measureStep(&commitTime, func() error { return backend.Commit(b.Context(), batch) })
				}
				measureStep(&replayTime, loadData)
				measureStep(&checkpointTime, func() error { return backend.replaceCheckpoint(b.Context()) })
				measureStep(&importTime, loadData)
				require.NoError(b, backend.Close())
			}
			for unit, total := range map[string]time.Duration{"commit": commitTime, "replay": replayTime, "checkpoint": checkpointTime, "import": importTime} {
				b.ReportMetric(total.Seconds()/float64(b.N), unit+"-s")
			}
		})
	}
}

func TestSlowCheckpointLengthensTheInterval(t *testing.T) {
	require.Equal(t, 10*time.Minute, computeMaxAge(10*time.Minute, 20*time.Second, 1))
	require.Equal(t, 3*time.Minute, computeMaxAge(10*time.Second, 20*time.Second, 1))
	require.Equal(t, 90*time.Second, computeMaxAge(10*time.Second, 20*time.Second, 0.5))
}
