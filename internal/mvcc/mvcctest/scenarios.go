package mvcctest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
)

// A read that passed the caller's floor check before collection
// must fail rather than report "not found". The floor itself stays readable.
func testReadAfterCollectionFails(h *harness) {
	h.apply(1, newPut("key", "", "first"))
	h.apply(2, newPut("key", "", "second"))
	h.apply(4, newPut("key", "", "third"))
	h.collectAll(1)
	require.Equal(h.t, row{"", "first", 1}, h.get("key", "", 1))

	h.collectAll(3)
	h.collectAll(1)
	require.EqualValues(h.t, 2, h.GetStatistics().VersionCount)
	for _, engine := range []*harness{h, h.importAll(h.beginExport(3, 4), 100, 3, 0, nil)} {
		require.Equal(h.t, row{"", "second", 2}, engine.get("key", "", 3))
		_, _, err := engine.Get([]byte("key"), nil, 1, nil)
		require.ErrorIs(h.t, err, mvcc.ErrBelowFloor)
		_, _, err = scanRows(engine, "key", 2, mvcc.ScanOptions{})
		require.ErrorIs(h.t, err, mvcc.ErrBelowFloor)
		_, err = engine.Export(2, 4)
		require.ErrorIs(h.t, err, mvcc.ErrBelowFloor)
	}
}

// A snapshot row never replaces a later live write, whether it
// arrives in the same generation or in a later one.
func testBackfillLosesToLiveWrite(h *harness) {
	h.apply(2, newPut("unchanged", "", "written at the begin generation"))
	require.NoError(h.t, h.BeginBackfill(2))
	h.apply(3, newPut("contract", "", "canceled"))
	for generation := uint64(3); generation <= 5; generation++ {
		require.False(h.t, h.apply(generation, newBackfillPut("contract", "", "active")))
		require.True(h.t, h.apply(generation, newBackfillPut("contract", "other subkey", "snapshot")))
		require.True(h.t, h.apply(generation, newBackfillPut("unchanged", "", "snapshot")))
		h.collectAll(generation)
		require.Equal(h.t, row{"", "canceled", 3}, h.get("contract", "", generation))
		require.Equal(h.t, row{"", "snapshot", generation}, h.get("unchanged", "", generation))
	}
}

// A live delete during a backfill survives collection and a
// checkpoint, also for a key that the engine never held.
func testBackfillTombstoneSurvivesImport(h *harness) {
	require.NoError(h.t, h.BeginBackfill(1))
	h.apply(2, newBackfillPut("held", "edge", ""))
	h.apply(3, newDelete("held", "edge"))
	h.apply(3, newDelete("never held", "edge"))
	h.collectAll(4)
	require.Equal(h.t, mvcc.Statistics{KeyCount: 2, VersionCount: 2, TombstoneBytes: 22}, h.getContentStatistics())

	for _, engine := range []*harness{h.importAll(h.beginExport(4, 4), 1, 4, 1, nil), h} {
		engine.collectAll(4)
		for _, key := range []string{"held", "never held"} {
			require.False(h.t, engine.apply(5, newBackfillPut(key, "edge", "")))
			require.Zero(h.t, engine.get(key, "edge", 5).generation)
		}
		require.NoError(h.t, engine.EndBackfill(5))
		engine.collectAll(5)
		require.Zero(h.t, engine.getContentStatistics())
	}
}

// A checkpoint taken inside a backfill is replayed with that backfill's later
// chunks, so it needs the tombstones even if the backfill ends while it is written.
func testExportOutlivesBackfill(h *harness) {
	require.NoError(h.t, h.BeginBackfill(1))
	h.apply(2, newDelete("key", "edge"))
	exporter := h.beginExport(3, 3)
	require.NoError(h.t, h.EndBackfill(4))
	h.collectAll(5)

	imported := h.importAll(exporter, 100, 3, 1, nil)
	require.False(h.t, imported.apply(4, newBackfillPut("key", "edge", "")))
	h.collectAll(5)
	require.Zero(h.t, h.getContentStatistics())
}

func testWideKeyPagination(h *harness) {
	const edgeCount = 2500
	expected := make([]row, edgeCount)
	order := rand.New(rand.NewPCG(1, 0)).Perm(edgeCount)
	for _, index := range order {
		expected[index] = row{fmt.Sprintf("owns\x00device-%05d", index), "", 1}
		h.apply(1, newPut("account", expected[index].subkey, ""))
	}
	for _, index := range order {
		h.apply(2, newDelete("account", expected[index].subkey))
	}
	h.apply(2, newPut("account", "uses\x00device", ""))

	var rows []row
	for options := (mvcc.ScanOptions{Prefix: []byte("owns\x00"), Limit: 700}); ; {
		page, more := h.scan("account", 1, options)
		if rows = append(rows, page...); !more {
			break
		}
		options.After, options.HasAfter = []byte(page[len(page)-1].subkey), true
	}
	require.Equal(h.t, expected, rows)
	rows, _ = h.scan("account", 2, mvcc.ScanOptions{})
	require.Equal(h.t, []row{{"uses\x00device", "", 2}}, rows)

	more, err := h.Collect(2, 10)
	require.NoError(h.t, err)
	require.True(h.t, more)
	require.GreaterOrEqual(h.t, h.GetStatistics().VersionCount, int64(2*edgeCount-20), "one step must be bounded")
	h.collectAll(2)
	require.Equal(h.t, mvcc.Statistics{KeyCount: 1, VersionCount: 1, LiveBytes: 18}, h.getContentStatistics())
}

func testLargestFields(h *harness) {
	key := strings.Repeat("k", mvcc.MaxKeyBytes)
	var expected []row
	for index := range 40 {
		expected = append(expected, row{fmt.Sprintf("%0*d", mvcc.MaxSubkeyBytes, index), "small", 2})
	}
	expected[7].value = strings.Repeat("v", mvcc.MaxValueBytes)
	for _, edge := range expected {
		h.apply(1, newPut(key, edge.subkey, "earlier"))
	}
	for _, edge := range expected {
		h.apply(2, newPut(key, edge.subkey, edge.value))
	}
	imported := h.importAll(h.beginExport(1, 2), 1<<20, 1, 0, nil)
	imported.collectAll(2)
	rows, _ := imported.scan(key, 2, mvcc.ScanOptions{})
	require.True(h.t, slices.Equal(expected, rows))
}

func testInvalidArguments(h *harness) {
	getApplyError := func(generation uint64, mutation mvcc.Mutation) error {
		_, err := h.Apply(generation, mutation)
		return err
	}
	require.ErrorContains(h.t, getApplyError(0, newPut("key", "", "")), "generation 0")
	h.apply(5, newPut("key", "", "value"))
	before := h.getContentStatistics()
	require.ErrorContains(h.t, getApplyError(4, newPut("key", "", "")), "generation 4")
	require.ErrorContains(h.t, getApplyError(9, newPut(strings.Repeat("k", mvcc.MaxKeyBytes+1), "", "")), "key length")
	require.ErrorContains(h.t, getApplyError(9, newPut("key", strings.Repeat("s", mvcc.MaxSubkeyBytes+1), "")), "subkey length")
	require.ErrorContains(h.t, getApplyError(9, mvcc.Mutation{Value: make([]byte, mvcc.MaxValueBytes+1)}), "value length")
	require.ErrorContains(h.t, getApplyError(9, newBackfillPut("key", "", "")), "no backfill is open")
	require.Error(h.t, h.EndBackfill(5))
	require.NoError(h.t, h.BeginBackfill(5))
	require.Error(h.t, h.BeginBackfill(6))
	_, err := h.Export(5, 4)
	require.ErrorContains(h.t, err, "floor 5")
	exporter := h.beginExport(5, 5)
	exporter.Close()
	exporter.Close()
	_, _, err = exporter.Next(nil, 1)
	require.ErrorContains(h.t, err, "closed")
	require.Equal(h.t, before, h.getContentStatistics())
	require.True(h.t, h.apply(6, newPut("key", "", "")))
}

func testCorruptChunks(h *harness) {
	h.apply(1, newPut("key", "subkey", "value"))
	exporter := h.beginExport(1, 1)
	defer exporter.Close()
	chunk, _, err := exporter.Next(nil, 1000)
	require.NoError(h.t, err)
	corruptChunks := [][]byte{slices.Concat(chunk, chunk), slices.Concat([]byte{0xff}, chunk[1:])}
	for length := 1; length < len(chunk); length++ {
		corruptChunks = append(corruptChunks, chunk[:length])
	}
	for _, corrupt := range corruptChunks {
		require.ErrorIs(h.t, newHarness(h.t, h.newEngine).Import(corrupt), mvcc.ErrCorruptChunk, "chunk %x", corrupt)
	}
}
