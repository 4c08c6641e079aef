package document

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
)

func TestDroppedVectorsLeaveTheSegments(t *testing.T) {
	const directory, component = "/segments", 1234.5678
	fs := vfs.NewMem()
	pool := mvcc.NewDiskPool(1 << 20)
	defer pool.Close()
	index := NewIndex(Options{KeepsBodiesInEngine: true})
	var manifest []byte
	flush := func(engine *mvcc.DiskEngine) {
		flush := engine.Freeze()
		var err error
		manifest, err = flush.Run(mvcc.FlushOptions{
			GetSpareBytes: func() int64 { return math.MaxInt64 },
			Pause:         func() error { return nil },
			Retry:         func(write func() error) error { return write() },
		})
		require.NoError(t, err)
		require.NoError(t, flush.RemoveObsoleteFiles())
	}
	// Each row has a component of its own, because a segment's dictionary repeats some rows.
	var components []float32
	addComponent := func() float32 {
		components = append(components, component*float32(len(components)+1))
		return components[len(components)-1]
	}
	countComponents := func() int {
		isFound := map[float32]bool{}
		names, err := fs.List(directory)
		require.NoError(t, err)
		for _, name := range names {
			file, err := fs.Open(fs.PathJoin(directory, name))
			require.NoError(t, err)
			contents, err := io.ReadAll(file)
			require.NoError(t, err)
			for _, planted := range components {
				if bytes.Contains(mvcc.DecompressSegment(contents), binary.LittleEndian.AppendUint32(nil, math.Float32bits(planted))) {
					isFound[planted] = true
				}
			}
		}
		return len(isFound)
	}

	engine := mvcc.NewDiskEngine(pool, fs, directory)
	store := index.NewDiskStore(engine)
	require.NoError(t, store.SetSchema(buildSchema(0)))
	require.NoError(t, store.FinishImport(0, 0))
	digest := sha256.Sum256([]byte("text"))
	for _, ownerID := range []string{"", "ann"} {
		document := encodeDocument(&genpinv1.StoredDocument{Text: "text", Vector: []float32{addComponent(), 0, 0, 0, 0, 1}})
		stored, err := (&genpinv1.StoredVector{TextSha256: digest[:], Vector: []float32{addComponent()}}).MarshalVT()
		require.NoError(t, err)
		for name, value := range map[string][]byte{"": document, "old": stored} {
			row := storewire.DocumentRow{ID: "a", OwnerID: ownerID, VectorName: name}
			_, err := store.Apply(1, mvcc.Mutation{Key: row.AppendKey(nil), Subkey: row.AppendSubkey(nil), Value: value})
			require.NoError(t, err)
		}
	}
	require.NoError(t, store.SetSchema(buildSchema(3)))
	engine.RequestErasure(3)
	collectAll(t, store, 2)
	flush(engine)
	require.Equal(t, 4, countComponents())
	require.EqualValues(t, 2, engine.GetErasedGeneration())

	liveBytes := store.GetStatistics().LiveBytes
	collectAll(t, store, 3)
	for engine.CanFreeSpace() {
		flush(engine)
	}
	require.Zero(t, countComponents())
	require.EqualValues(t, 3, engine.GetErasedGeneration())
	require.Less(t, store.GetStatistics().LiveBytes, liveBytes/2)
	require.NoError(t, store.Close())

	engine = mvcc.NewDiskEngine(pool, fs, directory)
	store = index.NewDiskStore(engine)
	defer store.Close()
	require.NoError(t, store.SetSchema(buildSchema(3)))
	require.NoError(t, engine.LoadManifest(manifest))
	require.NoError(t, store.RebuildIndex(t.Context(), 3, 3))
	require.NoError(t, store.FinishImport(3, 0))
	require.False(t, engine.CanFreeSpace())
	body := encodeDocument(&genpinv1.StoredDocument{Text: "text"})
	require.Equal(t, [][]byte{body, body}, exportValues(t, store, 3))
}
