package vector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/predicate/predicatetest"
	"github.com/bilmora/genpin/internal/vector/vectortest"
)

func (m *model) putWithProperties(id string, values []float32, generation uint64, properties *structpb.Struct, labels ...string) {
	encoded, err := proto.Marshal(properties)
	require.NoError(m.t, err)
	m.nextProperties = encoded
	m.put(id, values, generation, labels...)
}

// The rows pass through tails, the live segment and superseded segments, in each layout.
func TestPredicatesAgreeWithNaiveEvaluator(t *testing.T) {
	checkRandomPredicates(t, func(*model, uint64, []float32) {})
}

// checkRandomPredicates calls beginGeneration before it writes the rows of each generation.
func checkRandomPredicates(t *testing.T, beginGeneration func(m *model, generation uint64, values []float32)) {
	for _, kind := range []layoutKind{clusterLayout, basisLayout} {
		random := rand.New(rand.NewPCG(7, uint64(kind)))
		draw := vectortest.NewClustered(32, 10, 0.8)
		m := newModel(t, Options{Dimension: 32, Metric: Cosine})
		m.indexes[0].forcedLayout = kind
		itemByPayload := map[string]predicatetest.Item{}
		for generation := uint64(1); generation <= 5; generation++ {
			beginGeneration(m, generation, slices.Repeat([]float32{1}, 32))
			for range 700 {
				item := predicatetest.Item{Labels: []string{fmt.Sprint("tier=", random.IntN(4))}}
				// In the first generation the columns are sparse.
				if generation > 1 || random.IntN(8) == 0 {
					item.Properties = predicatetest.DrawProperties(random)
				}
				m.putWithProperties(fmt.Sprint(random.IntN(2500)), draw(random), generation, item.Properties, item.Labels...)
				itemByPayload[string(m.rows[len(m.rows)-1].Payload)] = item
			}
			for round := range 24 {
				if round == 12 && generation != 3 {
					m.merge()
				}
				source := predicatetest.Generator{Random: random, Label: "tier"}.DrawPredicate()
				query := Query{Generation: 1 + random.Uint64N(generation), Vector: draw(random), K: len(m.rows)}
				if random.IntN(3) == 0 {
					query.Filters = [][]string{{"tier=0", "tier=1"}}
				}
				expected := slices.DeleteFunc(m.searchByBruteForce(query), func(hit Hit) bool {
					return !predicatetest.Match(source, itemByPayload[string(hit.Payload)])
				})
				program, refusal := predicate.Compile("", source, predicate.InSearchQuery)
				require.Nil(t, refusal)
				query.Predicate = program
				for _, query.K = range []int{query.K, 10} {
					err := compareResult(m.search(query)[0], expected[:min(len(expected), query.K)])
					require.NoError(t, err, "layout %d, generation %d, predicate {%v}", kind, generation, source)
				}
			}
		}
	}
}

// Its bounds become frequent, and its clauses need more scratch bitmaps than there are.
func TestRepeatedPredicateWithManyRangesKeepsItsResult(t *testing.T) {
	m := newModel(t, Options{Dimension: 2, Metric: Cosine})
	for number := range 3000 {
		properties, err := structpb.NewStruct(map[string]any{"price": number, "size": []any{number % 1000, 2000 + number%7}})
		require.NoError(t, err)
		m.putWithProperties(fmt.Sprint(number), []float32{1, 0}, 1, properties)
	}
	m.merge()
	source, err := predicate.Parse(
		"price >= 101 and price < 2503 and size < 777 and size > 2001 and price > 205 and not (price > 2401 or size < 11)")
	require.NoError(t, err)
	program, refusal := predicate.Compile("", source, predicate.InSearchQuery)
	require.Nil(t, refusal)
	query := Query{Generation: 1, Vector: []float32{1, 0}, K: len(m.rows)}
	expected := slices.DeleteFunc(m.searchByBruteForce(query), func(hit Hit) bool {
		number, _ := strconv.Atoi(string(hit.ID))
		return number <= 205 || number > 2401 || number%1000 >= 777 || number%1000 < 11 || number%7 < 2
	})
	query.Predicate = program
	for range minRangeUseCount + 1 {
		require.NoError(t, compareResult(m.search(query)[0], expected))
	}
}

// A range visits every key of a tail. That must lead to a minor merge even if no row matches, and so none is scanned.
func TestPredicateOnTailsIsChargedToTheirBudget(t *testing.T) {
	m := newModel(t, Options{Dimension: 2, Metric: Cosine})
	index := m.indexes[0]
	index.stopMerging()
	index.merger.Wait()
	for number := range 2000 {
		properties, err := structpb.NewStruct(map[string]any{"price": number})
		require.NoError(t, err)
		m.putWithProperties(fmt.Sprint(number), []float32{1, 0}, 1, properties)
	}
	source, err := predicate.Parse("price < 0")
	require.NoError(t, err)
	program, refusal := predicate.Compile("", source, predicate.InSearchQuery)
	require.Nil(t, refusal)

	index.tailScanBudget.Store(0)
	result := m.search(Query{Generation: 1, Vector: []float32{1, 0}, K: 1, Predicate: program})[0]
	require.NoError(t, compareResult(result, nil))
	require.Negative(t, index.tailScanBudget.Load())
}

// BenchmarkPredicate searches documents that have a distinct time each, a language and a model.
func BenchmarkPredicate(b *testing.B) {
	const rowCount = 200_000
	random := rand.New(rand.NewPCG(8, 8))
	draw := vectortest.NewClustered(128, 200, 0.8)
	m := newModel(b, Options{Dimension: 128, Metric: Cosine})
	for index := range rowCount {
		model := fmt.Sprint("m", random.IntN(50))
		properties, err := structpb.NewStruct(map[string]any{
			"published": time.Unix(1_800_000_000+random.Int64N(1e8), 0).UTC().Format(time.RFC3339),
			"language":  []string{"de", "en"}[random.IntN(2)], "model": model,
		})
		require.NoError(b, err)
		m.putWithProperties(fmt.Sprint(index), draw(random), 1, properties, "model="+model)
	}
	m.merge()
	for _, text := range []string{
		"", "label(model) in ('m1', 'm2')", "model in ('m1', 'm2')", "published >= 2028-01-01",
		"model in ('m1', 'm2') and language = 'de' and published >= 2028-01-01 and published < 2029-06-01",
	} {
		b.Run(text, func(b *testing.B) {
			query := Query{Generation: 1, K: 20}
			if source, err := predicate.Parse(text); err == nil {
				query.Predicate, _ = predicate.Compile("", source, predicate.InSearchQuery)
			}
			for b.Loop() {
				query.Vector = m.rows[random.IntN(rowCount)].Vector
				m.search(query)
			}
		})
	}
}
