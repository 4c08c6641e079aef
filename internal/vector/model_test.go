package vector

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// computeReferenceScore follows the package comment and shares no code with the index.
func computeReferenceScore(metric Metric, query, row []float32, rowNorm, queryNorm float64) float32 {
	score := computeReferenceDot(query, row)
	if metric == Cosine && score != 0 {
		score /= queryNorm * rowNorm
	}
	return float32(max(min(score, math.MaxFloat32), -math.MaxFloat32)) + 0
}

func computeReferenceDot(left, right []float32) float64 {
	var sums [16]float64
	for i := range left {
		sums[i%16] += float64(left[i]) * float64(right[i])
	}
	for _, width := range []int{8, 4, 2, 1} {
		for i := range width {
			sums[i] += sums[i+width]
		}
	}
	return sums[0]
}

type modelRow struct {
	Row
	norm        float64
	deleted     uint64
	records     []RecordID
	shardNumber int
}

// model applies the same changes to several indexes and to a list that it searches by brute force.
type model struct {
	t       testing.TB
	metric  Metric
	indexes []*Index
	// shards is indexed like indexes, and then by shard number.
	shards [][]*Shard
	rows   []*modelRow
	live   map[string]*modelRow
	// nextProperties are those of the rows that put adds.
	nextProperties []byte
}

func newModel(t testing.TB, allOptions ...Options) *model {
	m := &model{t: t, metric: allOptions[0].Metric, live: map[string]*modelRow{}}
	for _, options := range allOptions {
		records, err := NewRecordStore(options)
		require.NoError(t, err)
		t.Cleanup(records.Close)
		m.indexes = append(m.indexes, NewIndex(records))
		m.shards = append(m.shards, []*Shard{records.NewShard(), records.NewShard(), records.NewShard()})
	}
	return m
}

func computeShardNumber(id string) int { return int(id[len(id)-1]) % 3 }

func (m *model) collect(floor uint64) {
	for _, shard := range slices.Concat(m.shards...) {
		shard.Collect(floor)
	}
}

// bindQueries returns queries for the index at position, whose Shards are those of the first index, or nil for all.
func (m *model) bindQueries(position int, queries []Query) []Query {
	bound := slices.Clone(queries)
	for i, query := range queries {
		bound[i].Shards = nil
		for number, shard := range m.shards[position] {
			if m.coversShard(query, number) {
				bound[i].Shards = append(bound[i].Shards, shard)
			}
		}
	}
	return bound
}

func (m *model) coversShard(query Query, number int) bool {
	return query.Shards == nil || slices.Contains(query.Shards, m.shards[0][number])
}

// search asks the first index.
func (m *model) search(queries ...Query) []Result {
	results := m.indexes[0].Search(m.bindQueries(0, queries), nil)
	return results
}

var allPayloads = PayloadRule{RemainingBytes: math.MaxInt}

func (m *model) retract(id string, generation uint64) {
	if row := m.live[id]; row != nil {
		row.deleted = generation
		for i, shards := range m.shards {
			shards[row.shardNumber].Delete(row.records[i], generation)
		}
		delete(m.live, id)
	}
}

func (m *model) put(id string, values []float32, generation uint64, labels ...string) {
	m.retract(id, generation)
	row := &modelRow{Row: Row{ID: []byte(id), Vector: values, Payload: fmt.Append(nil, id, "@", len(m.rows)), Created: generation}, deleted: notDeleted, norm: math.Sqrt(computeReferenceDot(values, values))}
	for _, label := range labels {
		row.Labels = append(row.Labels, []byte(label))
	}
	row.Properties = m.nextProperties
	row.shardNumber = computeShardNumber(id)
	for _, shards := range m.shards {
		record, err := shards[row.shardNumber].Insert(row.Row)
		if err != nil {
			m.t.Fatal(err)
		}
		row.records = append(row.records, record)
	}
	m.rows, m.live[id] = append(m.rows, row), row
}

// merge uses all processors, unlike the merges in the background.
func (m *model) merge() {
	for _, index := range m.indexes {
		index.lastSearchTime.Store(-int64(maxSearchAge))
		index.mergeWaiterCount.Add(1)
		require.NoError(m.t, index.Merge(m.t.Context()))
		index.mergeWaiterCount.Add(-1)
	}
}

func (m *model) searchByBruteForce(query Query) []Hit {
	var hits []Hit
	queryNorm := math.Sqrt(computeReferenceDot(query.Vector, query.Vector))
	for _, row := range m.rows {
		lacksLabel := func(set []string) bool {
			return !slices.ContainsFunc(row.Labels, func(label []byte) bool { return slices.Contains(set, string(label)) })
		}
		if row.Created <= query.Generation && query.Generation < row.deleted && m.coversShard(query, row.shardNumber) && !slices.ContainsFunc(query.Filters, lacksLabel) {
			hits = append(hits, Hit{ID: row.ID, Payload: row.Payload, Created: row.Created, Score: computeReferenceScore(m.metric, query.Vector, row.Vector, row.norm, queryNorm)})
		}
	}
	slices.SortFunc(hits, func(a, b Hit) int {
		if a.Score != b.Score {
			return cmp.Compare(b.Score, a.Score)
		}
		return bytes.Compare(a.ID, b.ID)
	})
	return hits[:min(len(hits), query.K)]
}

func compareResult(result Result, expected []Hit) error {
	if result.Err != nil || len(result.Hits) != len(expected) {
		return fmt.Errorf("%d hits and error %v, expected %d hits", len(result.Hits), result.Err, len(expected)) //nolint:errorlint // Err may be nil.
	}
	for i, hit := range result.Hits {
		if !bytes.Equal(hit.ID, expected[i].ID) || hit.Created != expected[i].Created || hit.Score != expected[i].Score {
			return fmt.Errorf("hit %d is %s@%d with score %v, expected %s@%d with score %v", i, hit.ID, hit.Created, hit.Score, expected[i].ID, expected[i].Created, expected[i].Score)
		}
		if len(hit.Payload) > 0 && !bytes.Equal(hit.Payload, expected[i].Payload) {
			return fmt.Errorf("hit %d has payload %q, expected %q", i, hit.Payload, expected[i].Payload)
		}
	}
	return nil
}

// runThreeParts is a Parallelizer.
func runThreeParts(_ int, run func(part, partCount int)) {
	var parts sync.WaitGroup
	for part := range 3 {
		parts.Go(func() { run(part, 3) })
	}
	parts.Wait()
}

// check compares every index with brute force, as one batch and query by query.
func (m *model) check(queries []Query) {
	m.t.Helper()
	expected := make([][]Hit, len(queries))
	for i, query := range queries {
		expected[i] = m.searchByBruteForce(query)
	}
	for position, index := range m.indexes {
		queries := m.bindQueries(position, queries)
		batched := index.Search(queries, runThreeParts)
		for i, query := range queries {
			single := index.Search(queries[i:i+1], nil)
			for _, result := range []Result{batched[i], single[0]} {
				require.NoError(m.t, compareResult(result, expected[i]), "kernels %s, generation %d, k %d, filters %v", index.kernels.Name, query.Generation, query.K, query.Filters)
			}
		}
	}
}
