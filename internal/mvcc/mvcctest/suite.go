// Package mvcctest is the conformance suite of mvcc.Engine.
package mvcctest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
)

// NewEngine returns an empty engine. The suite closes it.
type NewEngine func(t *testing.T) mvcc.Engine

// Run checks that the engines from newEngine keep the contract of mvcc.Engine.
func Run(t *testing.T, newEngine NewEngine) {
	for name, test := range map[string]func(*harness){
		"MatchesModel":                    testMatchesModel,
		"ConcurrentReadsAndExports":       testConcurrentReadsAndExports,
		"CloseDuringReads":                testCloseDuringReads,
		"ReadAfterCollectionFails":        testReadAfterCollectionFails,
		"BackfillLosesToLiveWrite":        testBackfillLosesToLiveWrite,
		"BackfillTombstoneSurvivesImport": testBackfillTombstoneSurvivesImport,
		"ExportOutlivesBackfill":          testExportOutlivesBackfill,
		"WideKeyPagination":               testWideKeyPagination,
		"LargestFields":                   testLargestFields,
		"InvalidArguments":                testInvalidArguments,
		"CorruptChunks":                   testCorruptChunks,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newHarness(t, newEngine))
		})
	}
}

// harness is an engine with helpers that fail the test on an error.
type harness struct {
	mvcc.Engine
	t         *testing.T
	newEngine NewEngine
}

type row struct {
	subkey, value string
	generation    uint64
}

func newHarness(t *testing.T, newEngine NewEngine) *harness {
	h := &harness{newEngine(t), t, newEngine}
	t.Cleanup(func() { require.NoError(t, h.Close()) })
	return h
}

func newPut(key, subkey, value string) mvcc.Mutation {
	return mvcc.Mutation{Key: []byte(key), Subkey: []byte(subkey), Value: []byte(value)}
}

func newDelete(key, subkey string) mvcc.Mutation {
	return mvcc.Mutation{Key: []byte(key), Subkey: []byte(subkey), Delete: true}
}

func newBackfillPut(key, subkey, value string) mvcc.Mutation {
	mutation := newPut(key, subkey, value)
	mutation.Backfill = true
	return mutation
}

func (h *harness) apply(generation uint64, mutation mvcc.Mutation) (applied bool) {
	applied, err := h.Apply(generation, mutation)
	require.NoError(h.t, err)
	return applied
}

func (h *harness) get(key, subkey string, generation uint64) row {
	const prefix = "earlier contents"
	buffer, versionGeneration, err := h.Get([]byte(key), []byte(subkey), generation, []byte(prefix))
	require.NoError(h.t, err)
	require.Equal(h.t, prefix, string(buffer[:len(prefix)]))
	return row{subkey, string(buffer[len(prefix):]), versionGeneration}
}

func (h *harness) scan(key string, generation uint64, options mvcc.ScanOptions) ([]row, bool) {
	rows, more, err := scanRows(h, key, generation, options)
	require.NoError(h.t, err)
	return rows, more
}

func scanRows(reader mvcc.Reader, key string, generation uint64, options mvcc.ScanOptions) (rows []row, more bool, err error) {
	var buffer mvcc.Rows
	more, err = reader.Scan([]byte(key), generation, options, &buffer)
	for index := range buffer.Len() {
		found := buffer.At(index)
		rows = append(rows, row{string(found.Subkey), string(found.Value), found.Generation})
	}
	return rows, more, err
}

func (h *harness) collectAll(floor uint64) {
	for more := true; more; {
		var err error
		more, err = h.Collect(floor, 100)
		require.NoError(h.t, err)
	}
}

// getContentStatistics returns the statistics that all engines agree on.
func (h *harness) getContentStatistics() mvcc.Statistics {
	statistics := h.GetStatistics()
	statistics.AllocatedBytes, statistics.ReservedDiskBytes = 0, 0
	return statistics
}

func (h *harness) beginExport(floor, generation uint64) mvcc.Exporter {
	exporter, err := h.Export(floor, generation)
	require.NoError(h.t, err)
	return exporter
}

// importAll drains exporter into a new engine. betweenChunks may be nil.
func (h *harness) importAll(exporter mvcc.Exporter, chunkBytes int, floor, backfillBegin uint64, betweenChunks func()) *harness {
	defer exporter.Close()
	target := newHarness(h.t, h.newEngine)
	var chunk []byte
	for done := false; !done; {
		var err error
		chunk, done, err = exporter.Next(chunk[:0], chunkBytes)
		require.NoError(h.t, err)
		require.NoError(h.t, target.Import(chunk))
		if betweenChunks != nil {
			betweenChunks()
		}
	}
	require.NoError(h.t, target.FinishImport(floor, backfillBegin))
	return target
}
