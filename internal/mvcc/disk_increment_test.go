package mvcc_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/mvcc"
)

var incrementShard = &genpinv1.ShardIdentity{ClusterId: "test", Store: genpinv1.Store_STORE_FEATURE, ShardCount: 1}

// incrementFixture writes two chains of backups of a disk engine, as a shard does.
type incrementFixture struct {
	*diskFixture
	// isStressed selects an engine with deep trees and colliding keys.
	isStressed bool
	// vectorNumber is the first byte of the subkeys that the next drop removes, and dropGeneration that of the previous drop.
	vectorNumber   byte
	dropGeneration uint64
	// filter has removed the vectors below filteredNumber.
	filter         mvcc.RowFilter
	filteredNumber byte
	isBackfillOpen bool
	chains         [2]backupChain
}

// backupChain is a backup of generation. Its checkpoints are newest first.
type backupChain struct {
	generation  uint64
	checkpoints [][]byte
}

// openEngine replaces the engine by one that has loaded the latest manifest, if there is any.
func (f *incrementFixture) openEngine() {
	newEngine := mvcc.NewSmallDiskEngine
	if f.isStressed {
		newEngine = mvcc.NewStressedDiskEngine
	}
	require.NoError(f.t, f.disk.Close())
	engine := newEngine(f.pool, f.fs, engineDirectory)
	f.t.Cleanup(func() { require.NoError(f.t, engine.Close()) })
	f.disk = engine
	if f.manifest != nil {
		require.NoError(f.t, engine.LoadManifest(f.manifest))
	}
	engine.SetRowFilter(f.filter)
	require.NoError(f.t, engine.FinishImport(f.floor, 0))
}

// changeRandomKey writes or deletes some rows of a key, or deletes all of them. One key in ten is wide.
func (f *incrementFixture) changeRandomKey() {
	keyIndex := f.random.IntN(60)
	key := fmt.Sprint("key", keyIndex)
	// Late writes of a dropped vector are possible too.
	subkeys := []string{"", "a", string([]byte{f.vectorNumber}), string([]byte{f.vectorNumber - 1})}
	for index := 0; keyIndex%10 == 0 && index < 150; index++ {
		subkeys = append(subkeys, fmt.Sprint("edge", index))
	}
	isKeyDeleted := f.random.IntN(3) == 0
	for _, subkey := range subkeys {
		switch choice := f.random.IntN(6); {
		case isKeyDeleted || choice == 0:
			f.apply(key, subkey, nil)
		case choice <= 2:
			f.apply(key, subkey, fmt.Append(nil, f.random.Uint64()))
		}
	}
}

// runRandomStep does anything that a shard can do between two backups, or during one.
func (f *incrementFixture) runRandomStep() {
	switch choice := f.random.IntN(100); {
	case choice < 50:
		f.generation++
		for range 1 + f.random.IntN(3) {
			f.changeRandomKey()
		}
	case choice < 70:
		f.collect(max(f.floor, f.generation-f.random.Uint64N(min(f.generation, 3))))
	case choice < 90:
		f.flush()
	case choice < 95:
		// That compacts every segment with a replaced version, a tombstone or a dropped vector.
		f.disk.RequestErasure(f.floor)
		f.flush()
	case choice < 98 && f.dropGeneration <= f.floor:
		f.generation++
		f.dropGeneration = f.generation
		f.vectorNumber++
	case choice == 98:
		f.toggleBackfill()
	}
}

func (f *incrementFixture) toggleBackfill() {
	for _, engine := range []mvcc.Engine{f.disk, f.reference} {
		if f.isBackfillOpen {
			require.NoError(f.t, engine.EndBackfill(f.generation))
		} else {
			require.NoError(f.t, engine.BeginBackfill(f.generation))
		}
	}
	f.isBackfillOpen = !f.isBackfillOpen
}

// updateFilter lets the engine remove the dropped vectors, once the floor has passed the drop.
func (f *incrementFixture) updateFilter() {
	if number := f.vectorNumber; f.dropGeneration <= f.floor {
		f.filteredNumber = number
		f.filter = mvcc.RowFilter{Generation: f.dropGeneration, FilterValue: func(_, subkey, value []byte) ([]byte, bool) {
			return value, !isDroppedVector(subkey, number)
		}}
		f.disk.SetRowFilter(f.filter)
	}
}

const firstVectorNumber = 0x80

func isDroppedVector(subkey []byte, vectorNumber byte) bool {
	return len(subkey) > 0 && subkey[0] >= firstVectorNumber && subkey[0] < vectorNumber
}

// exportSnapshot is the storekit.Snapshot of an export. It calls beforeChunk before each of its small chunks.
type exportSnapshot struct {
	mvcc.Exporter
	state       *genpinv1.ReplicaState
	beforeChunk func()
}

func (s exportSnapshot) GetState() *genpinv1.ReplicaState { return s.state }

func (s exportSnapshot) AppendChunk(buffer []byte, _ int) ([]byte, bool, error) {
	s.beforeChunk()
	return s.Next(buffer, 2000)
}

func (f *incrementFixture) writeCheckpoint(exporter mvcc.Exporter, beforeChunk func()) []byte {
	defer exporter.Close()
	var output bytes.Buffer
	snapshot := exportSnapshot{exporter, &genpinv1.ReplicaState{HistoryId: 1, Generation: f.generation, Floor: f.floor}, beforeChunk}
	require.NoError(f.t, checkpoint.Write(f.t.Context(), &output, incrementShard, snapshot, nil))
	return output.Bytes()
}

// readRows merges checkpoints, and returns the rows of each generation from their floor on, without dropped vectors.
func (f *incrementFixture) readRows(checkpoints ...[]byte) []string {
	var layers []checkpoint.Layer
	for _, data := range checkpoints {
		layers = append(layers, func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil })
	}
	var merged bytes.Buffer
	require.NoError(f.t, checkpoint.Merge(f.t.Context(), &merged, incrementShard, layers))
	reader, err := checkpoint.NewReader(&merged, incrementShard)
	require.NoError(f.t, err)
	// The import checks the order of the versions.
	restored := mvcc.NewMemoryEngine()
	defer restored.Close()
	keys := map[string]bool{}
	for chunk, err := reader.ReadChunk(); !errors.Is(err, io.EOF); chunk, err = reader.ReadChunk() {
		require.NoError(f.t, errors.Join(err, restored.Import(chunk), mvcc.DecodeChunk(chunk, func(version mvcc.Version) error {
			keys[string(version.Key)] = true
			return nil
		})))
	}
	require.NoError(f.t, restored.FinishImport(reader.State.Floor, 0))
	var described []string
	var rows mvcc.Rows
	for generation := reader.State.Floor; generation <= reader.State.Generation; generation++ {
		for _, key := range slices.Sorted(maps.Keys(keys)) {
			_, err := restored.Scan([]byte(key), generation, mvcc.ScanOptions{}, &rows)
			require.NoError(f.t, err)
			for index := range rows.Len() {
				if row := rows.At(index); !isDroppedVector(row.Subkey, f.filteredNumber) {
					described = append(described, fmt.Sprintf("%d: %s/%q = %s of %d", generation, key, row.Subkey, row.Value, row.Generation))
				}
			}
		}
	}
	return described
}

// extendChain adds a backup to chain while the engine changes, and compares the result with the reference's full export.
func (f *incrementFixture) extendChain(chain *backupChain) {
	reference, err := f.reference.Export(f.floor, f.generation)
	require.NoError(f.t, err)
	expected := f.writeCheckpoint(reference, func() {})
	exporter, err := f.disk.ExportChanges(f.floor, f.generation, chain.generation)
	require.NoError(f.t, err)
	chain.generation = f.generation
	stepCount := 12
	chain.checkpoints = slices.Insert(chain.checkpoints, 0, f.writeCheckpoint(exporter, func() {
		for range stepCount {
			f.runRandomStep()
		}
		stepCount = 1
	}))
	require.Equal(f.t, f.readRows(expected), f.readRows(chain.checkpoints...), "the backup of generation %d", chain.generation)
	if len(chain.checkpoints) > 6 {
		*chain = backupChain{}
	}
}

func TestEveryBackupEqualsTheFullExport(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := &incrementFixture{diskFixture: newDiskFixture(t, vfs.NewMem()), isStressed: seed%3 == 0, vectorNumber: firstVectorNumber + 1}
			f.random = rand.New(rand.NewPCG(seed, 0))
			f.openEngine()
			for backupIndex := range 30 {
				chain, other := &f.chains[backupIndex%2], &f.chains[1-backupIndex%2]
				f.disk.RememberChanges(max(min(chain.generation, other.generation), 1))
				for range f.random.IntN(60) {
					f.runRandomStep()
					f.updateFilter()
				}
				if f.random.IntN(5) == 0 && !f.isBackfillOpen {
					f.collect(f.generation)
					f.flush()
					f.openEngine()
				}
				f.extendChain(chain)
			}
		})
	}
}
