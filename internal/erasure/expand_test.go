package erasure_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// engineBackend has the methods of a backend that Expand calls.
type engineBackend struct {
	storekit.Backend
	engine        mvcc.Engine
	state         *genpinv1.ReplicaState
	watchedKeys   erasure.WatchedKeys
	watchlist     *erasure.Watchlist
	snapshotCount int
}

func newEngineBackend() *engineBackend {
	b := &engineBackend{engine: mvcc.NewMemoryEngine(), state: &genpinv1.ReplicaState{}}
	b.watchlist = erasure.NewWatchlist(&b.watchedKeys)
	return b
}

type engineSnapshot struct {
	storekit.Snapshot
	exporter mvcc.Exporter
}

// AppendChunk ignores the target size, so that the versions of one row are in several chunks.
func (s engineSnapshot) AppendChunk(buffer []byte, _ int) ([]byte, bool, error) {
	return s.exporter.Next(buffer, 20)
}

func (s engineSnapshot) Close() { s.exporter.Close() }

func (b *engineBackend) OpenSnapshot(context.Context) (storekit.Snapshot, error) {
	b.snapshotCount++
	exporter, err := b.engine.Export(0, b.state.Generation)
	return engineSnapshot{exporter: exporter}, err
}

// Lookup answers only two lookups of a call, like a backend whose response is full.
func (b *engineBackend) Lookup(_ context.Context, lookups []storekit.Lookup, results *storekit.Results) error {
	for index, lookup := range lookups {
		if index >= 2 {
			results.FailResult(&genpinv1.Error{})
		} else if err := b.readRow(lookup, results); err != nil {
			return err
		}
	}
	return nil
}

// readRow returns one row at a time.
func (b *engineBackend) readRow(lookup storekit.Lookup, results *storekit.Results) error {
	if lookup.ScanLimit == 0 {
		value, generation, err := b.engine.Get(lookup.Key, lookup.Subkeys[0], lookup.Generation, nil)
		if generation != 0 {
			results.AddRow(lookup.Subkeys[0], value, generation)
		}
		results.EndResult(false)
		return err
	}
	var rows mvcc.Rows
	options := mvcc.ScanOptions{After: lookup.ScanAfter, HasAfter: true, Limit: 1}
	hasMore, err := b.engine.Scan(lookup.Key, lookup.Generation, options, &rows)
	for index := range rows.Len() {
		results.AddRow(rows.At(index).Subkey, rows.At(index).Value, rows.At(index).Generation)
	}
	results.EndResult(hasMore)
	return err
}

func (b *engineBackend) commitBatch(t *testing.T, batch *genpinv1.CommitBatch) {
	backfillGeneration := b.state.Control.GetBackfillGeneration()
	for _, slice := range batch.Slices {
		require.NoError(t, storekit.VisitMutations(slice, func(mutation storekit.Mutation) error {
			require.False(t, storewire.IsErasure(mutation.Subkey))
			_, err := b.engine.Apply(slice.Generation, mutation)
			return err
		}))
		if slice.Control == nil || slice.Control.BackfillGeneration == backfillGeneration {
			continue
		}
		if backfillGeneration = slice.Control.BackfillGeneration; backfillGeneration == 0 {
			require.NoError(t, b.engine.EndBackfill(slice.Generation))
		} else {
			require.NoError(t, b.engine.BeginBackfill(backfillGeneration))
		}
	}
	b.state = storekit.AdvanceState(b.state, batch)
	b.watchlist.ObserveBatch(batch)
}

// expandAndCommit calls Expand only if a host would.
func (b *engineBackend) expandAndCommit(t *testing.T, store genpinv1.Store, batch *genpinv1.CommitBatch) {
	needsExpansion := erasure.DependsOnExclusions(b.state.Control, batch)
	for _, slice := range batch.Slices {
		require.NoError(t, storekit.VisitMutations(slice, func(mutation storekit.Mutation) error {
			needsExpansion = needsExpansion || storewire.IsErasure(mutation.Subkey)
			return nil
		}))
	}
	if needsExpansion {
		require.NoError(t, erasure.Expand(t.Context(), store, b, b.watchlist, b.state.Control, batch))
	}
	b.commitBatch(t, batch)
}

func (b *engineBackend) requireNoEndedExclusions(t *testing.T) {
	var rows mvcc.Rows
	for generation := range b.state.Generation {
		_, err := b.engine.Scan(storewire.GetExclusionKey(generation), b.state.Generation, mvcc.ScanOptions{}, &rows)
		if err != nil || rows.Len() > 0 && generation != b.state.Control.BackfillGeneration {
			t.Fatalf("the backfill of generation %d has ended and has %d exclusions; error: %v", generation, rows.Len(), err)
		}
	}
}

func (b *engineBackend) prepareErasure(t *testing.T, keys ...string) {
	b.watchlist.RequestScan(b.watchedKeys.AddKeys(keys, time.Time{}))
	require.NoError(t, b.watchlist.Scan(func(visit func(*storekit.Mutation)) error {
		exporter, err := b.engine.Export(0, b.state.Generation)
		require.NoError(t, err)
		defer exporter.Close()
		return mvcc.VisitChunks(exporter, func(chunk []byte) error {
			return mvcc.DecodeChunk(chunk, func(version mvcc.Version) error {
				visit(&version.Mutation)
				return nil
			})
		})
	}))
}

type modelRow struct{ key, subkey string }

type modelValue struct {
	value  string
	owners [2]string
}

// shardModel draws the generations of one shard, and applies them naively.
type shardModel struct {
	random             *rand.Rand
	store              genpinv1.Store
	rows               map[modelRow]modelValue
	liveGenerations    map[modelRow]uint64
	erasedGenerations  map[string]uint64
	backfillGeneration uint64
	erasedRowCount     int
	formatVersion      uint32
	// raiseGeneration is the last one of format.V4.
	raiseGeneration uint64
}

// drawRow uses the same ids as the values of unique keys, which must not be erased for that.
func (m *shardModel) drawRow() (modelRow, modelValue) {
	id := fmt.Sprint("id", m.random.IntN(4))
	otherID := fmt.Sprint("id", m.random.IntN(4))
	value := fmt.Sprint(m.random.Uint32())
	if m.store != genpinv1.Store_STORE_GRAPH {
		return modelRow{id, otherID}, modelValue{value, [2]string{id}}
	}
	switch m.random.IntN(5) {
	case 0:
		return modelRow{id, ""}, modelValue{value, [2]string{id}}
	case 1:
		return modelRow{id, "owns\x00" + otherID}, modelValue{value, [2]string{id, otherID}}
	case 2:
		return modelRow{id, "\xffowns\x00" + otherID}, modelValue{value, [2]string{id, otherID}}
	case 3:
		mark, _ := (&genpinv1.MarkInvalid{Item: &genpinv1.Item{Id: id, TargetId: otherID}}).MarshalVT()
		return modelRow{id, "\x00phone"}, modelValue{storewire.MarkPrefix + string(mark), [2]string{otherID}}
	}
	node, _ := (&genpinv1.Node{Id: otherID}).MarshalVT()
	return modelRow{id, "\x00phone"}, modelValue{string(node), [2]string{otherID}}
}

func (m *shardModel) drawMutation(generation uint64, isBackfill bool) *genpinv1.Mutation {
	row, value := m.drawRow()
	if !isBackfill && m.random.IntN(10) == 0 {
		m.erasedGenerations[row.key] = generation
		for other, stored := range m.rows {
			if stored.owners[0] == row.key || stored.owners[1] == row.key {
				delete(m.rows, other)
				m.liveGenerations[other] = generation
				m.erasedRowCount++
			}
		}
		return &genpinv1.Mutation{Key: []byte(row.key), Subkey: []byte(storewire.ErasureSubkey), Delete: true}
	}
	mutation := &genpinv1.Mutation{Key: []byte(row.key), Subkey: []byte(row.subkey), Delete: m.random.IntN(6) == 0}
	if !mutation.Delete {
		mutation.Value = []byte(value.value)
	}
	if !isBackfill {
		m.liveGenerations[row] = generation
	} else if m.liveGenerations[row] > m.backfillGeneration {
		return mutation
	}
	erasedGeneration := max(m.erasedGenerations[value.owners[0]], m.erasedGenerations[value.owners[1]])
	isErased := isBackfill && erasedGeneration > m.backfillGeneration && !mutation.Delete
	if isErased && m.formatVersion >= format.V5 {
		return mutation
	}
	m.rows[row] = value
	if isErased || mutation.Delete {
		delete(m.rows, row)
	}
	return mutation
}

func (m *shardModel) drawSlice(generation uint64) *genpinv1.GenerationSlice {
	drawList := func(isBackfill bool) []byte {
		var list genpinv1.MutationList
		for range m.random.IntN(6) {
			list.Mutations = append(list.Mutations, m.drawMutation(generation, isBackfill))
		}
		encoded, _ := list.MarshalVT()
		return encoded
	}
	slice := &genpinv1.GenerationSlice{Generation: generation, LiveMutations: drawList(false)}
	if m.backfillGeneration != 0 {
		slice.BackfillMutations = drawList(true)
	}
	switch m.random.IntN(10) {
	case 0:
		if m.backfillGeneration == 0 {
			m.backfillGeneration = generation
		} else {
			m.backfillGeneration = 0
		}
		fallthrough
	case 1:
		slice.Control = &genpinv1.StoreControl{}
	}
	if generation == m.raiseGeneration {
		m.formatVersion = format.V5
		slice.Control = &genpinv1.StoreControl{}
	}
	if slice.Control != nil {
		slice.Control.BackfillGeneration = m.backfillGeneration
		slice.Control.FormatVersion = m.formatVersion
	}
	return slice
}

func (b *engineBackend) requireRows(t *testing.T, generation uint64, expected map[modelRow]modelValue) {
	rowCount := 0
	for index := range 4 {
		key := fmt.Sprint("id", index)
		var rows mvcc.Rows
		_, err := b.engine.Scan([]byte(key), generation, mvcc.ScanOptions{}, &rows)
		require.NoError(t, err)
		for rowIndex := range rows.Len() {
			row := modelRow{key, string(rows.At(rowIndex).Subkey)}
			require.Equal(t, expected[row].value, string(rows.At(rowIndex).Value), "%q at generation %d", row, generation)
		}
		rowCount += rows.Len()
	}
	require.Len(t, expected, rowCount, "generation %d", generation)
}

// Replicas divide the log into different batches, so every generation must equal the model whatever the division.
func TestExpandedBatchesMatchTheModel(t *testing.T) {
	for seed := range uint64(160) {
		m := &shardModel{
			random: rand.New(rand.NewPCG(seed, 0)), store: genpinv1.Store_STORE_GRAPH,
			rows: map[modelRow]modelValue{}, liveGenerations: map[modelRow]uint64{}, erasedGenerations: map[string]uint64{},
		}
		m.formatVersion = format.V4
		m.raiseGeneration = 1 + m.random.Uint64N(200)
		if seed%4 == 0 {
			m.store = genpinv1.Store_STORE_FEATURE
		}
		backend := newEngineBackend()
		var now time.Time
		for backend.state.Generation < 200 {
			batch := &genpinv1.CommitBatch{AfterGeneration: backend.state.Generation, ThroughGeneration: backend.state.Generation}
			expected := map[uint64]map[modelRow]modelValue{}
			for range 1 + m.random.IntN(8) {
				batch.ThroughGeneration++
				batch.Slices = append(batch.Slices, m.drawSlice(batch.ThroughGeneration))
				expected[batch.ThroughGeneration] = maps.Clone(m.rows)
			}
			if m.store == genpinv1.Store_STORE_GRAPH && seed%2 == 1 {
				for range m.random.IntN(3) {
					now = now.Add(time.Hour)
					backend.watchedKeys.ExpireKeys(now)
					backend.watchlist.ExpireRows()
				}
				backend.prepareErasure(t, "id0", "id1", "id2", fmt.Sprint("id", m.random.IntN(4)))
			}
			backend.expandAndCommit(t, m.store, batch)
			for generation, rows := range expected {
				backend.requireRows(t, generation, rows)
			}
			if m.backfillGeneration == 0 || m.formatVersion >= format.V5 {
				require.Empty(t, backend.state.Control.GetErasedKeyDigests())
			}
		}
		backend.requireNoEndedExclusions(t)
		require.NotZero(t, m.erasedRowCount)
		require.NoError(t, backend.engine.Close())
	}
}

func TestPreparedErasureNeedsNoScan(t *testing.T) {
	backend := newEngineBackend()
	defer backend.engine.Close()
	commitMutation := func(key, subkey string) {
		mutation := &genpinv1.Mutation{Key: []byte(key), Subkey: []byte(subkey), Delete: subkey == storewire.ErasureSubkey}
		list, _ := (&genpinv1.MutationList{Mutations: []*genpinv1.Mutation{mutation}}).MarshalVT()
		generation := backend.state.Generation + 1
		batch := &genpinv1.CommitBatch{
			AfterGeneration: generation - 1, ThroughGeneration: generation,
			Slices: []*genpinv1.GenerationSlice{{Generation: generation, LiveMutations: list}},
		}
		require.NoError(t, erasure.Expand(t.Context(), genpinv1.Store_STORE_GRAPH, backend, backend.watchlist, nil, batch))
		backend.commitBatch(t, batch)
	}
	commitMutation("id1", "owns\x00id0")
	backend.prepareErasure(t, "id0")
	commitMutation("id2", "owns\x00id0")
	commitMutation("id0", storewire.ErasureSubkey)
	backend.requireRows(t, backend.state.Generation, nil)
	require.Zero(t, backend.snapshotCount)
}
