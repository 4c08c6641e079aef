package vector

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/vector/kernel"
)

const (
	// weakShareGain is the weight of one query in Index.weakShare.
	weakShareGain = 1.0 / 256
	// Below minBatchedBytes of codes, a scan takes less time than waiting for a batch.
	minBatchedBytes = 4 << 20
	// The arithmetic of tileBatchSize queries takes about as long as reading their tiles. panelBatchSize fill half a panel.
	tileBatchSize  = 4
	panelBatchSize = kernel.LaneCount / 2
)

// Query asks for the K best rows that are visible at Generation.
type Query struct {
	Generation uint64
	Vector     []float32
	K          int
	// Filters keeps the rows that have at least one label of every set. An empty set matches nothing.
	Filters [][]string
	// Predicate, if set, keeps the rows whose labels and properties match it.
	Predicate *predicate.Program
	// Shards are the shards to search, of the index that is asked.
	Shards []*Shard
	// Payloads selects the hits that carry Hit.Payload.
	Payloads PayloadRule
	// Buffer, if set, holds the hits. They are then valid until its next use.
	Buffer *HitBuffer
	// Approximate, if set, ranks by its definition. It was built by the index that is asked.
	Approximate *ApproximateIndex
	// Effort, from 0 to MaxEffort, trades the time of an approximate search for recall.
	Effort int
}

// PayloadRule selects payloads while the hits of a result are visited in order. The zero value selects none.
type PayloadRule struct {
	// MinCreated is the oldest generation whose rows qualify.
	MinCreated uint64
	// RemainingBytes is negative once a payload did not fit. No later payload is selected then.
	RemainingBytes int
}

// CanSelectPayload reports whether the rule can still select the payload of a row of generation created.
func (r *PayloadRule) CanSelectPayload(created uint64) bool {
	return r.RemainingBytes > 0 && created >= r.MinCreated
}

// Take reports whether the payload of the next hit is selected, and accounts for its size.
func (r *PayloadRule) Take(created uint64, size int) bool {
	if !r.CanSelectPayload(created) {
		return false
	}
	r.RemainingBytes -= size
	return r.RemainingBytes >= 0
}

// HitBuffer is memory for the hits of one query at a time. The zero value is ready to use.
type HitBuffer struct {
	hits  []Hit
	bytes []byte
}

// CountBytes returns the capacity for ids and payloads.
func (b *HitBuffer) CountBytes() int { return cap(b.bytes) }

// Hit is a row of a result.
type Hit struct {
	ID, Payload []byte
	Score       float32
	// RankScore orders the hits. It is Score unless the search is approximate.
	RankScore float32
	Created   uint64
	// ShardIndex indexes Query.Shards.
	ShardIndex int
	record     RecordID
}

// Result is the answer to a Query. Hits is ordered by descending RankScore, then ascending id.
type Result struct {
	Hits []Hit
	// Payloads is Query.Payloads after the last hit.
	Payloads PayloadRule
	Err      error
	// FailedShardIndex indexes Query.Shards if Err is ErrBelowFloor or ErrClosed.
	FailedShardIndex int
}

// search is the state of one query.
type search struct {
	collector
	padded  []float32
	vector  operand
	request *Query
	// filters is request.Filters without repeated labels.
	filters [][]string
	// selections has an element per segment.
	selections []selection
	// splits has an element for each basis that the selections use, and spare ones.
	splits []*splitQuery
	result *Result
	// isWeak is set if the query has no filter, and its threshold excludes less than half of the clusters of a segment.
	isWeak bool
	// fullScanCost is the expected time per row of a scan without pruning, in the unit of kernel.Set.PanelCost.
	fullScanCost float64
}

func (s *search) isFiltered() bool { return len(s.filters) > 0 || s.request.Predicate != nil }

func (x *Index) newSearch() *search {
	return &search{padded: make([]float32, x.width), vector: x.newOperand()}
}

// GetEfficientBatchSize returns the number of queries beyond which a batch gets little cheaper per query. It is 1 unless most queries scan most rows.
func (x *Index) GetEfficientBatchSize() int {
	x.viewMutex.Lock()
	defer x.viewMutex.Unlock()
	live := x.view.getLive()
	switch {
	// Approximate searches share no work.
	case len(x.listApproximates()) > 0:
		return 1
	case len(live.codes) < minBatchedBytes || live.clusterCount > 0 && x.getWeakShare() <= 0.5:
		return 1
	case live.basis != nil:
		return tileBatchSize
	}
	return panelBatchSize
}

func (x *Index) getWeakShare() float64 { return math.Float64frombits(x.weakShare.Load()) }

// Search answers a batch of queries. A nil parallelize uses the calling goroutine alone.
func (x *Index) Search(queries []Query, parallelize Parallelizer) []Result {
	pinned, err := x.pinView()
	if err != nil {
		return slices.Repeat([]Result{{Err: err}}, len(queries))
	}
	defer pinned.release()
	x.lastSearchTime.Store(int64(time.Since(x.startTime)))
	return x.searchView(pinned, queries, parallelize)
}

func (x *Index) beginSearch(query *Query) (*search, error) {
	if query.K < 1 {
		return nil, fmt.Errorf("%w: k is %d, expected at least 1", ErrInvalidArgument, query.K)
	}
	if err := x.validateVector(query.Vector); err != nil {
		return nil, err
	}
	if err := x.validateApproximation(query); err != nil {
		return nil, err
	}
	s := x.searches.Get().(*search)
	copy(s.padded, query.Vector)
	s.request = query
	s.filters = appendDistinctLabels(s.filters[:0], query.Filters)
	shardIDs := s.shardIDs[:0]
	for _, shard := range query.Shards {
		shardIDs = append(shardIDs, shard.id)
	}
	s.collector = collector{
		index: x, query: &s.vector, generation: min(query.Generation, notDeleted-1), k: query.K, shardIDs: shardIDs,
		threshold: negativeInfinity, candidates: s.candidates[:0], best: s.best[:0],
	}
	return s, nil
}

// checkShards fails r if a shard cannot answer query.
func (r *Result) checkShards(query *Query) {
	for index, shard := range query.Shards {
		if err := shard.checkReadable(query.Generation); err != nil {
			*r = Result{Err: err, FailedShardIndex: index}
			return
		}
	}
}

func (x *Index) searchView(pinned view, queries []Query, parallelize Parallelizer) []Result {
	results := make([]Result, len(queries))
	p := x.passes.Get().(*pass)
	p.view = pinned
	// A full scan is shared with the other weak queries of the batch.
	weakShare := x.getWeakShare()
	sharerCount := min(1+weakShare*float64(len(queries)-1), kernel.LaneCount)
	fullScanCost := min(x.kernels.PanelCost/sharerCount, 1)
	for i := range queries {
		s, err := x.beginSearch(&queries[i])
		if err != nil {
			results[i].Err = err
			continue
		}
		s.isWeak = false
		s.fullScanCost = fullScanCost
		s.result = &results[i]
		if !x.trySearchApproximately(s, &p.view) {
			p.searches = append(p.searches, s)
		}
	}
	if len(p.searches) > 0 {
		p.run(parallelize)
	}
	for _, s := range p.searches {
		// The floor keeps the average from becoming subnormal.
		weakShare = max(weakShare*(1-weakShareGain), 1e-9)
		if s.isWeak {
			weakShare += weakShareGain
		}
		s.rankRows()
		x.finishSearch(s)
	}
	x.weakShare.Store(math.Float64bits(weakShare))
	p.view = view{}
	p.searches = p.searches[:0]
	x.passes.Put(p)
	return results
}

// finishSearch sets the result of s from s.best, which is sorted, and releases s.
func (x *Index) finishSearch(s *search) {
	buffer := s.request.Buffer
	if buffer == nil {
		buffer = new(HitBuffer)
	}
	s.result.Payloads = s.request.Payloads
	s.result.Hits = s.copyHits(&s.result.Payloads, buffer)
	// Rows that expired during the search may be missing, so the floors are checked after it.
	s.result.checkShards(s.request)
	x.releaseSearch(s)
}

func (x *Index) releaseSearch(s *search) {
	s.result = nil
	s.request = nil
	clear(s.filters)
	x.searches.Put(s)
}
