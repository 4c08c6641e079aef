package mvcctest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
)

// simulation applies one seeded random history to an engine and to the model.
type simulation struct {
	*harness
	model             *model
	random            *rand.Rand
	keys, subkeys     []string
	generation, floor uint64
	deletePercent     int
}

func testMatchesModel(h *harness) {
	shapes := []struct{ keyCount, subkeyCount int }{{1, 2}, {2, 400}, {6, 12}, {900, 3}}
	for seed := range 12 {
		h.t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := &simulation{harness: newHarness(t, h.newEngine), model: newModel(), random: rand.New(rand.NewPCG(uint64(seed), 0))}
			shape := shapes[seed%len(shapes)]
			s.keys, s.subkeys = s.generateNames(shape.keyCount), s.generateNames(shape.subkeyCount)
			// Generations of different byte widths have different encodings.
			s.generation = 1 << (seed * 5)
			s.floor = s.generation
			s.run()
		})
	}
}

// generateNames returns the empty name and names that are often prefixes of
// each other and contain the bytes that key encodings escape.
func (s *simulation) generateNames(count int) []string {
	names := []string{""}
	for len(names) < count {
		name := s.choose(names) + s.choose([]string{"\x00", "\x01", "\xff", "a", "b", "edge\x00"})
		if s.random.IntN(40) == 0 && len(name) < 100 {
			name += strings.Repeat("x", 150)
		}
		names = append(names, name)
	}
	return names
}

func (s *simulation) choose(names []string) string { return names[s.random.IntN(len(names))] }

func (s *simulation) chooseGeneration() uint64 {
	return s.floor + s.random.Uint64N(s.generation-s.floor+1)
}

func (s *simulation) run() {
	for step := range 300 {
		if step%50 == 0 {
			s.deletePercent = []int{5, 30, 95}[s.random.IntN(3)]
		}
		s.applyGeneration()
		switch action := s.random.IntN(100); {
		case action < 4:
			s.floor = s.chooseGeneration()
		case action < 5:
			s.restart()
		case action < 50:
			_, err := s.Collect(s.floor, 1+s.random.IntN(60))
			require.NoError(s.t, err)
		}
		s.checkReads(s.harness, s.chooseGeneration())
	}
	s.restart()
	if s.model.backfillBegin != 0 {
		require.NoError(s.t, s.EndBackfill(s.generation))
	}
	s.collectAll(s.generation)
	require.Equal(s.t, s.model.getCollectedStatistics(), s.getContentStatistics())
	s.checkAllKeys(s.harness, s.generation)
}

func (s *simulation) applyGeneration() {
	s.generation += 1 + s.random.Uint64N(2)
	for range s.random.IntN(24) {
		length := []int{0, 8, 30, 63, 64, 300}[s.random.IntN(6)]
		mutation := newPut(s.choose(s.keys), s.choose(s.subkeys), strings.Repeat(fmt.Sprintf("%016x", s.random.Uint64()), 20)[:length])
		if s.random.IntN(3) == 0 {
			mutation.Value = s.encodeNode(string(mutation.Value))
		}
		if bytes.HasSuffix(mutation.Value, []byte("a")) {
			mutation.Value = append([]byte(storewire.MarkPrefix), mutation.Value...)
		}
		mutation.Delete = s.random.IntN(100) < s.deletePercent
		mutation.Backfill = s.model.backfillBegin != 0 && s.random.IntN(2) == 0
		require.Equal(s.t, s.model.apply(s.generation, mutation), s.apply(s.generation, mutation), "applied at generation %d", s.generation)
	}
	switch {
	case s.random.IntN(30) != 0:
	case s.model.backfillBegin == 0:
		s.model.backfillBegin = s.generation
		require.NoError(s.t, s.BeginBackfill(s.generation))
	default:
		s.model.backfillBegin = 0
		require.NoError(s.t, s.EndBackfill(s.generation))
	}
}

// encodeNode returns a value as the graph store holds it, which an engine may store in another form.
func (s *simulation) encodeNode(text string) []byte {
	properties := &structpb.Struct{Fields: map[string]*structpb.Value{fmt.Sprint("name", s.random.IntN(50)): structpb.NewStringValue(text)}}
	encoded, err := (&genpinv1.Node{Type: fmt.Sprint("type", s.random.IntN(50)), Properties: properties}).MarshalVT()
	require.NoError(s.t, err)
	return encoded
}

// restart checks an export that runs beside writes and collection, and then
// continues the simulation on an engine imported from a second export.
func (s *simulation) restart() {
	floor, generation := s.floor, s.generation
	remainingCount := 20
	imported := s.importAll(s.beginExport(floor, generation), 1+s.random.IntN(2000), floor, s.model.backfillBegin, func() {
		if remainingCount--; remainingCount >= 0 {
			s.applyGeneration()
			s.floor = s.chooseGeneration()
			s.collectAll(s.floor)
		}
	})
	s.checkAllKeys(imported, floor)
	s.checkAllKeys(imported, floor+(generation-floor)/2)
	s.checkAllKeys(imported, generation)

	s.harness = s.importAll(s.beginExport(s.floor, s.generation), 1+s.random.IntN(2000), s.floor, s.model.backfillBegin, nil)
	require.Equal(s.t, s.model.getCollectedStatistics().LiveBytes, s.GetStatistics().LiveBytes)
	require.Equal(s.t, s.model.getCollectedStatistics().MarkCount, s.GetStatistics().MarkCount)
}

func (s *simulation) checkReads(h *harness, generation uint64) {
	for range 4 {
		key, subkey := s.choose(s.keys), s.choose(s.subkeys)
		require.Equal(s.t, s.model.get(key, subkey, generation), h.get(key, subkey, generation), "key %q at generation %d", key, generation)
	}
	prefix := s.choose(s.subkeys)
	s.checkScan(h, s.choose(s.keys), generation, mvcc.ScanOptions{
		Prefix:    []byte(prefix[:min(len(prefix), s.random.IntN(3))]),
		After:     []byte(s.choose(s.subkeys)),
		HasAfter:  s.random.IntN(2) == 0,
		Limit:     s.random.IntN(6),
		ByteLimit: s.random.IntN(3) * 200,
	})
	s.checkResumedScan(h, s.choose(s.keys), generation)
}

// checkResumedScan reads a key in steps that are bounded in bytes and versions, as a walk does.
func (s *simulation) checkResumedScan(h *harness, key string, generation uint64) {
	expectedRows, _ := s.model.scan(key, generation, mvcc.ScanOptions{})
	options := mvcc.ScanOptions{IncludesEmptySubkey: true, HasAfter: true, VersionLimit: 1 + s.random.IntN(20)}
	var actualRows []row
	var rows mvcc.Rows
	for more := true; more; {
		options.MaxBytes = max(rows.RequiredBytes, 1+s.random.IntN(2000))
		previousRequiredBytes := rows.RequiredBytes
		var err error
		more, err = h.Scan([]byte(key), generation, options, &rows)
		require.NoError(s.t, err)
		require.LessOrEqual(s.t, rows.GetByteCount(), options.MaxBytes)
		require.LessOrEqual(s.t, rows.SkippedCount, options.VersionLimit)
		if rows.RequiredBytes > 0 {
			require.Greater(s.t, rows.RequiredBytes, max(options.MaxBytes, previousRequiredBytes))
			require.Zero(s.t, rows.Len())
			more = true
			continue
		}
		options.IncludesEmptySubkey = false
		for index := range rows.Len() {
			found := rows.At(index)
			actualRows = append(actualRows, row{string(found.Subkey), string(found.Value), found.Generation})
			options.After = slices.Clone(found.Subkey)
		}
		if len(rows.ScannedThrough) > 0 {
			options.After = slices.Clone(rows.ScannedThrough)
		}
	}
	require.Equal(s.t, expectedRows, actualRows, "key %q at generation %d", key, generation)
}

func (s *simulation) checkAllKeys(h *harness, generation uint64) {
	for _, key := range s.keys {
		s.checkScan(h, key, generation, mvcc.ScanOptions{})
	}
}

func (s *simulation) checkScan(h *harness, key string, generation uint64, options mvcc.ScanOptions) {
	expectedRows, expectedMore := s.model.scan(key, generation, options)
	rows, more := h.scan(key, generation, options)
	require.Equal(s.t, expectedRows, rows, "key %q at generation %d with %+v", key, generation, options)
	require.Equal(s.t, expectedMore, more, "key %q at generation %d with %+v", key, generation, options)
}
