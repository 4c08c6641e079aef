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
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/wal"
	"github.com/bilmora/genpin/storekit"
)

func openDisk(t testing.TB, fs vfs.FS, directory string, format1Shard *genpinv1.ShardIdentity) *Disk {
	require.NoError(t, wal.CreateDirectory(fs, directory))
	d, err := Open(Options{
		FS: fs, Directory: directory, Format1Shard: format1Shard, Logger: slog.New(slog.DiscardHandler),
		OpenEngine: func(string) (mvcc.Engine, error) { return mvcc.NewMemoryEngine(), nil },
		Checkpoint: cluster.Checkpoint{Interval: time.Hour, LogSize: cluster.GiB},
	})
	require.NoError(t, err)
	t.Cleanup(func() { closeDisk(t, d) })
	return d
}

func closeDisk(t testing.TB, d *Disk) {
	for _, b := range d.listBackends() {
		require.NoError(t, b.Close())
	}
	d.Close()
}

func newBackend(t testing.TB, fs vfs.FS, directory string) *Backend {
	return openDisk(t, fs, directory, nil).OpenBackend(&genpinv1.ShardIdentity{})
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
		Shard: new(uint32(0)), HistoryId: 1, AfterGeneration: generation - 1, ThroughGeneration: generation, Floor: 1,
		Slices: []*genpinv1.GenerationSlice{{Generation: generation, LiveMutations: encoded}},
	}
}

// loadRecords starts a Backend on a log that holds records.
func loadRecords(t testing.TB, records ...[]byte) (*Backend, *genpinv1.ReplicaState, error) {
	b := newBackend(t, vfs.NewMem(), "/replica")
	_, err := b.Load(t.Context())
	require.NoError(t, err)
	for _, record := range records {
		require.NoError(t, b.disk.log.writeRecords([]logRecord{{data: record}}))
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
		require.NoError(t, b.disk.replaceCheckpoint(t.Context(), b))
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

// openShards opens and loads shardCount shards.
func openShards(t testing.TB, d *Disk, shardCount int) []*Backend {
	backends := make([]*Backend, shardCount)
	for shard := range backends {
		backends[shard] = d.OpenBackend(&genpinv1.ShardIdentity{Shard: uint32(shard)})
	}
	for _, b := range backends {
		_, err := b.Load(t.Context())
		require.NoError(t, err)
	}
	return backends
}

// BenchmarkRestart measures the load, the checkpoints and both kinds of restart of a host with 3 million keys in 12
// shards, on a real disk.
func BenchmarkRestart(b *testing.B) {
	const shardCount, generationCount, batchKeys = 12, 125, 2000
	for _, valueBytes := range []int{100, 400} {
		b.Run(fmt.Sprint(valueBytes, "B"), func(b *testing.B) {
			durations := map[string]time.Duration{}
			measureStep := func(name string, step func()) {
				startedAt := time.Now()
				step()
				durations[name] += time.Since(startedAt)
			}
			var logBytes uint64
			for b.Loop() {
				directory := b.TempDir()
				d := openDisk(b, vfs.Default, directory, nil)
				backends := openShards(b, d, shardCount)
				restartHost := func(name string) {
					closeDisk(b, d)
					d = openDisk(b, vfs.Default, directory, nil)
					measureStep(name, func() { backends = openShards(b, d, shardCount) })
				}
				for index := range generationCount {
					var batches []*genpinv1.CommitBatch
					for range backends {
						batches = append(batches, newBatch(b, uint64(index+1), index*batchKeys, batchKeys, make([]byte, valueBytes)))
					}
					measureStep("commit", func() { commitBatches(b, d, backends, batches, len(backends)) })
				}
				logBytes += d.GetLogByteCount()
				restartHost("replay")
				for _, backend := range backends {
					measureStep("checkpoint", func() { require.NoError(b, d.replaceCheckpoint(b.Context(), backend)) })
				}
				restartHost("import")
				closeDisk(b, d)
			}
			for name, total := range durations {
				b.ReportMetric(float64(logBytes)/(1<<20)/total.Seconds(), name+"-MiB/s")
			}
		})
	}
}

func TestSlowCheckpointLengthensTheInterval(t *testing.T) {
	require.Equal(t, 10*time.Minute, computeMaxAge(10*time.Minute, 20*time.Second, 1))
	require.Equal(t, 3*time.Minute, computeMaxAge(10*time.Second, 20*time.Second, 1))
	require.Equal(t, 90*time.Second, computeMaxAge(10*time.Second, 20*time.Second, 0.5))
}

// The log is shared, so a checkpoint of one shard must not remove what another still needs.
func TestLogIsKeptForShardWithOldestCheckpoint(t *testing.T) {
	fs := vfs.NewMem()
	var generation uint64
	for range 3 {
		// Every start begins a segment.
		d := openDisk(t, fs, "/host", nil)
		backends := openShards(t, d, 2)
		for _, b := range backends {
			require.Equal(t, generation, b.state.Generation)
			require.EqualValues(t, generation, b.GetEngine().GetStatistics().KeyCount)
		}
		generation++
		batches := []*genpinv1.CommitBatch{newBatch(t, generation, int(generation), 1, nil), newBatch(t, generation, int(generation), 1, nil)}
		commitBatches(t, d, backends, batches, 2)
		require.NoError(t, d.replaceCheckpoint(t.Context(), backends[0]))
		require.Same(t, backends[1], d.findDueBackend(0))

		// One shard can be loaded again while the log is open.
		state, err := backends[1].Load(t.Context())
		require.NoError(t, err)
		require.Equal(t, generation, state.Generation)
		closeDisk(t, d)
	}
}

func commitBatches(t testing.TB, d *Disk, backends []*Backend, batches []*genpinv1.CommitBatch, maxGoroutineCount int) {
	results := make([]error, len(backends))
	d.Commit(backends, batches, maxGoroutineCount, results)
	for _, err := range results {
		require.NoError(t, err)
	}
}
