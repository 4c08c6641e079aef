package document

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	testDimension = 6
	testKeyCount  = 300
)

var testSchema = &genpinv1.DocumentSchema{Dimension: testDimension, Metric: genpinv1.Metric_METRIC_INNER_PRODUCT}

func newTestStore(t testing.TB, schema *genpinv1.DocumentSchema, keepsBodiesInEngine bool) *Store {
	return openStore(t, NewIndex(Options{CoreCount: 2, KeepsBodiesInEngine: keepsBodiesInEngine}), schema)
}

// drawVector returns small integers, whose scores are exact in any order and often tie.
func drawVector(random *rand.Rand) []float32 {
	values := make([]float32, testDimension)
	for i := range values {
		values[i] = float32(random.IntN(9) - 4)
	}
	return values
}

func encodeDocument(document *genpinv1.StoredDocument) []byte {
	value, _ := document.MarshalVT()
	return value
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "%0*d", 1+index%50, index) }

func drawMutation(random *rand.Rand) mvcc.Mutation {
	return mvcc.Mutation{
		Key: formatKey(random.IntN(1 + random.IntN(testKeyCount))), Delete: random.IntN(5) == 0,
		Value: encodeDocument(&genpinv1.StoredDocument{
			Labels: []string{fmt.Sprint("a=", random.IntN(3))}, Text: fmt.Sprintf("%0*d", random.IntN(200), random.Int()), Vector: drawVector(random),
		}),
	}
}

// checkGeneration compares the reads and one search of store with those of a plain engine.
func checkGeneration(store *Store, reference mvcc.Engine, generation uint64, random *rand.Rand) error {
	query := &genpinv1.SearchQuery{Generation: generation, Vector: drawVector(random), K: 1 + random.Uint32N(40), IncludeValues: true}
	if random.IntN(2) == 0 {
		query.Filters = []*genpinv1.LabelSet{{Labels: []string{"a=0", "a=2"}}}
	}
	var expected []*genpinv1.SearchHit
	var rows mvcc.Rows
	for index := range testKeyCount {
		key := formatKey(index)
		value, written, err := reference.Get(key, nil, generation, []byte("prefix"))
		if err != nil {
			return err
		}
		actual, actualWritten, err := store.Get(key, nil, generation, []byte("prefix"))
		if err != nil {
			return err
		}
		if _, err := store.Scan(key, generation, mvcc.ScanOptions{}, &rows); err != nil {
			return err
		}
		if !bytes.Equal(value, actual) || written != actualWritten || (rows.Len() == 0) != (written == 0) ||
			written != 0 && !bytes.Equal(rows.At(0).Value, value[len("prefix"):]) {
			return fmt.Errorf("key %s at generation %d: version %d, expected %d, or the values differ", key, generation, actualWritten, written)
		}
		var document genpinv1.StoredDocument
		if err := document.UnmarshalVT(value[len("prefix"):]); err != nil {
			return err
		}
		if written == 0 || query.Filters != nil && document.Labels[0] == "a=1" {
			continue
		}
		hit := &genpinv1.SearchHit{Id: key, WrittenGeneration: written}
		for i, element := range document.Vector {
			hit.Score += element * query.Vector[i]
		}
		document.Vector = nil
		hit.Value = encodeDocument(&document)
		expected = append(expected, hit)
	}
	slices.SortFunc(expected, func(a, b *genpinv1.SearchHit) int {
		return cmp.Or(cmp.Compare(b.Score, a.Score), bytes.Compare(a.Id, b.Id))
	})
	expected = expected[:min(len(expected), int(query.K))]
	result := searchStores(query, store)
	if result.Release != nil {
		defer result.Release()
	}
	if result.Err == nil && !slices.EqualFunc(expected, result.Hits, func(a, b *genpinv1.SearchHit) bool {
		return bytes.Equal(a.Id, b.Id) && a.Score == b.Score && a.WrittenGeneration == b.WrittenGeneration && bytes.Equal(a.Value, b.Value)
	}) {
		return fmt.Errorf("search at generation %d: hits %v, expected %v", generation, result.Hits, expected)
	}
	return result.Err
}

// copyEngine imports an export of source into target, and calls between after every chunk.
func copyEngine(t *testing.T, source, target mvcc.Engine, floor, generation, backfillBegin uint64, between func()) {
	export, err := source.Export(floor, generation)
	require.NoError(t, err)
	defer export.Close()
	for done := false; !done; between() {
		var chunk []byte
		chunk, done, err = export.Next(nil, 1000)
		require.NoError(t, err)
		require.Less(t, len(chunk), 1400)
		require.NoError(t, target.Import(chunk))
	}
	require.NoError(t, target.FinishImport(floor, backfillBegin))
}

func collectAll(t *testing.T, engine mvcc.Engine, floor uint64) {
	for more := true; more; {
		var err error
		more, err = engine.Collect(floor, 100)
		require.NoError(t, err)
	}
}

func TestStoreMatchesPlainEngine(t *testing.T) {
	t.Run("bodies in the index", func(t *testing.T) { compareWithPlainEngine(t, false) })
	t.Run("bodies in the engine", func(t *testing.T) { compareWithPlainEngine(t, true) })
}

func compareWithPlainEngine(t *testing.T, keepsBodiesInEngine bool) {
	const window, backfillBegin, backfillEnd = 20, 100, 200
	random := rand.New(rand.NewPCG(1, 1))
	store, reference := newTestStore(t, testSchema, keepsBodiesInEngine), mvcc.NewMemoryEngine()
	defer reference.Close()
	var applied atomic.Uint64
	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	for seed := range uint64(3) {
		readers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 2)); !isDone.Load(); {
				newest := applied.Load()
				err := checkGeneration(store, reference, newest-min(newest, random.Uint64N(window+2)), random)
				if err != nil && !errors.Is(err, mvcc.ErrBelowFloor) {
					t.Error(err)
					return
				}
			}
		})
	}
	skippedCount := 0
	advance := func() {
		generation := applied.Load() + 1
		for range 25 {
			mutation := drawMutation(random)
			mutation.Backfill = generation > backfillBegin && generation <= backfillEnd && random.IntN(2) == 0
			expected, err := reference.Apply(generation, mutation)
			require.NoError(t, err)
			actual, err := store.Apply(generation, mutation)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			if !actual {
				skippedCount++
			}
		}
		for _, engine := range []mvcc.Engine{store, reference} {
			switch generation {
			case backfillBegin:
				require.NoError(t, engine.BeginBackfill(generation))
			case backfillEnd:
				require.NoError(t, engine.EndBackfill(generation))
			}
		}
		applied.Store(generation)
		collectAll(t, store, generation-min(generation, window))
		require.NoError(t, checkGeneration(store, reference, generation-min(generation, random.Uint64N(window+1)), random))
	}
	for applied.Load() < 250 {
		advance()
	}
	require.Positive(t, skippedCount)

	// The export must keep its vectors while the writer collects far beyond its floor.
	restored, plain := newTestStore(t, testSchema, !keepsBodiesInEngine), mvcc.NewMemoryEngine()
	defer plain.Close()
	copyEngine(t, store, restored, 250-window, 250, 0, advance)
	copyEngine(t, restored, plain, 250-window, 250, 0, func() {})
	for generation := uint64(250 - window); generation <= 250; generation++ {
		require.NoError(t, checkGeneration(restored, reference, generation, random))
		require.NoError(t, checkGeneration(restored, plain, generation, random))
	}
	require.Equal(t, plain.GetStatistics().SupersededBytes, restored.GetStatistics().SupersededBytes)

	collectAll(t, store, applied.Load())
	require.Zero(t, store.GetStatistics().SupersededBytes)
	require.Equal(t, reference.GetStatistics().LiveBytes, store.GetStatistics().LiveBytes)
	_, err := store.Export(1, applied.Load())
	require.ErrorIs(t, err, mvcc.ErrBelowFloor)
}

func TestBadInputChangesNothing(t *testing.T) {
	store := newTestStore(t, nil, false)
	good := make([]float32, testDimension)
	value := encodeDocument(&genpinv1.StoredDocument{Text: "first", Vector: good})
	search := func(query *genpinv1.SearchQuery) Result { return searchStores(query, store) }
	require.Equal(t, Result{}, search(&genpinv1.SearchQuery{K: 1, Vector: good}))
	_, err := store.Apply(1, mvcc.Mutation{Key: []byte("a"), Value: value})
	require.ErrorContains(t, err, "before the schema")

	require.ErrorContains(t, store.SetSchema(&genpinv1.Schema{Documents: &genpinv1.DocumentSchema{Dimension: 3}}), "METRIC_UNSPECIFIED")
	require.ErrorContains(t, store.SetSchema(&genpinv1.Schema{Documents: &genpinv1.DocumentSchema{Metric: testSchema.Metric}}), "dimension 0")
	require.NoError(t, store.SetSchema(&genpinv1.Schema{Documents: testSchema}))
	require.NoError(t, store.SetSchema(&genpinv1.Schema{Documents: testSchema}))
	require.ErrorContains(t, store.SetSchema(&genpinv1.Schema{Documents: &genpinv1.DocumentSchema{Dimension: 7, Metric: testSchema.Metric}}), "dimension 7")
	_, err = store.Apply(2, mvcc.Mutation{Key: []byte("a"), Value: value})
	require.NoError(t, err)

	notFinite := []float32{0, float32(math.NaN()), 0, 0, 0, 0}
	for message, mutation := range map[string]mvcc.Mutation{
		"invalid field":    {Value: value[:len(value)-1]},
		"not the last":     {Value: slices.Concat(value, value)},
		"has 5 elements":   {Value: encodeDocument(&genpinv1.StoredDocument{Vector: good[:5]})},
		"vector[1] is NaN": {Value: encodeDocument(&genpinv1.StoredDocument{Vector: notFinite})},
		"subkey":           {Subkey: []byte("s"), Value: value},
		"backfill":         {Value: value, Backfill: true},
	} {
		mutation.Key = []byte("a")
		_, err := store.Apply(3, mutation)
		require.ErrorContains(t, err, message)
	}
	results := searchBatch(store, []*genpinv1.SearchQuery{
		{Generation: 3, Vector: good}, {Generation: 3, K: 1001, Vector: good}, {Generation: 3, K: 1}, {Generation: 3, K: 1, Vector: notFinite},
		{Generation: 3, K: 5, Vector: good}, {Generation: 3, K: 5, Vector: good, Filters: []*genpinv1.LabelSet{{}}},
	})
	for _, result := range results[:4] {
		require.ErrorIs(t, result.Err, ErrInvalidQuery)
	}
	require.NoError(t, errors.Join(results[4].Err, results[5].Err))
	require.Equal(t, []*genpinv1.SearchHit{{Id: []byte("a"), WrittenGeneration: 2}}, results[4].Hits)
	require.Empty(t, results[5].Hits)

	collectAll(t, store, 3)
	require.ErrorIs(t, search(&genpinv1.SearchQuery{Generation: 2, K: 1, Vector: good}).Err, mvcc.ErrBelowFloor)
	require.NoError(t, store.Close())
	require.ErrorIs(t, search(&genpinv1.SearchQuery{Generation: 3, K: 1, Vector: good}).Err, mvcc.ErrClosed)
}
