package document

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/vector"
	"github.com/bilmora/genpin/internal/vector/kernel"
	"github.com/bilmora/genpin/internal/wire"
)

// ErrInvalidQuery is wrapped by the errors that name a bad field of a SearchQuery.
var ErrInvalidQuery = vector.ErrInvalidArgument

var errMixedSchemas = errors.New("document: the shards of a search differ in dimension or metric")

const (
	// maxOptionalValueBytes bounds the values of a result whose query has values_after_generation. After a bulk write
	// every hit qualifies, although the gateway has soon cached them all.
	maxOptionalValueBytes = 4 << 10
	// maxLabelledValueBytes bounds the values, with their text, that are read for a query with prefers_labels.
	maxLabelledValueBytes = 64 << 10
	// maxPooledBytes keeps the memory of an unusually large result out of the pool.
	maxPooledBytes = 1 << 20
)

// Query asks for the best documents of exactly Stores. The shards field of Request is ignored.
type Query struct {
	Request *genpinv1.SearchQuery
	Stores  []*Store
}

// Result is the answer to one Query.
type Result struct {
	// Hits is ordered by descending rank score, then ascending id. Values have no vector.
	Hits []*genpinv1.SearchHit
	// InvalidDocumentCount is the number of marks in the query's stores at its generation.
	InvalidDocumentCount uint64
	// MissingVectorCount is the number of their other shared documents that the query's vector does not cover.
	MissingVectorCount uint64
	// KeywordWeights is set for a query with a text.
	KeywordWeights *genpinv1.KeywordWeights
	// IsDeclined is set, without any other field, for a heavy keyword search with is_declinable.
	IsDeclined bool
	// Err is mvcc.ErrBelowFloor, mvcc.ErrClosed or that of the context, wraps ErrInvalidQuery, is an
	// *apierror.Error for values above the response limit, or comes from an inner engine.
	Err error
	// FailedStore is the store that Err came from, if one did.
	FailedStore *Store
	// Release, if set, lets a later search reuse the memory of Hits. It may be called once.
	Release func()
}

// pendingSearch is the memory of one Query and its Result.
type pendingSearch struct {
	request *genpinv1.SearchQuery
	result  *Result
	space   *vectorSpace
	// stores has the stores of the query that have a schema, and shards their rows.
	stores  []*Store
	shards  []*vector.Shard
	filters [][]string
	// program is nil if the query has no predicate.
	program *predicate.Program
	ranking ranking

	found        vector.HitBuffer
	engineValues []byte
	session      mvcc.DiskSession
	messages     []genpinv1.SearchHit
	rankScores   []float32
	hits         []*genpinv1.SearchHit
	release      func()
}

var pendingSearches sync.Pool

func obtainPendingSearch() *pendingSearch {
	search, isReused := pendingSearches.Get().(*pendingSearch)
	if !isReused {
		search = new(pendingSearch)
		search.release = search.releaseToPool
	}
	return search
}

func (p *pendingSearch) releaseToPool() {
	if p.found.CountBytes()+cap(p.engineValues) > maxPooledBytes {
		return
	}
	p.request = nil
	p.result = nil
	p.space = nil
	p.program = nil
	p.ranking = ranking{}
	clear(p.stores)
	clear(p.shards)
	clear(p.filters)
	pendingSearches.Put(p)
}

func isHeavyRequest(request *genpinv1.SearchQuery) bool {
	cost := storewire.SearchCost{IsExact: request.Exact || request.Trial != nil, K: int(request.K)}
	for _, set := range request.Filters {
		cost.LabelCount += len(set.GetLabels())
	}
	predicate.VisitComparisons(request.Predicate, func(comparison *genpinv1.Predicate) { cost.AddComparison(len(comparison.Values)) })
	return cost.IsHeavy()
}

// IsQuick reports whether a Search of requests is expected to be so short that other work may wait for it.
func (x *Index) IsQuick(requests []*genpinv1.SearchQuery) bool {
	mayReadDisk := x.options.KeepsBodiesInEngine && slices.ContainsFunc(requests, (*genpinv1.SearchQuery).GetIncludeValues)
	if len(requests) == 0 || mayReadDisk {
		return false
	}
	name := requests[0].VectorName
	space := (*x.newestSpaces.Load())[name]
	isSlow := func(request *genpinv1.SearchQuery) bool {
		return request.VectorName != name || request.Text != "" || isHeavyRequest(request)
	}
	return space != nil && !slices.ContainsFunc(requests, isSlow) && space.scheduler.isQuick(len(requests))
}

// Search returns one result per query. The generation of a query must be completely applied in each
// of its stores. Any number of goroutines may call it; their queries share passes over the vectors.
// Keyword searches and heavy ones end with ctx.
func (x *Index) Search(ctx context.Context, queries []Query) []Result {
	results := make([]Result, len(queries))
	searches := make([]*pendingSearch, 0, len(queries))
	var keywordQueries []keywordQuery
	for i, query := range queries {
		search := obtainPendingSearch()
		search.begin(query, &results[i])
		if results[i].Err == nil && query.Request.Text != "" {
			keywordQueries = append(keywordQueries, keywordQuery{ctx, search, query.Stores})
			continue
		}
		// Without a schema no document has a vector.
		if results[i].Err != nil || search.space == nil {
			search.releaseToPool()
			continue
		}
		searches = append(searches, search)
	}
	if len(keywordQueries) > 0 {
		defer x.startKeywordSearches(keywordQueries).Wait()
	}
	for len(searches) > 0 {
		// The searches of the first one's space move to the front, so that they share a pass.
		count := 1
		for next := 1; next < len(searches); next++ {
			if searches[next].space == searches[0].space {
				searches[count], searches[next] = searches[next], searches[count]
				count++
			}
		}
		x.runSearches(ctx, searches[:count])
		searches = searches[count:]
	}
	return results
}

// runSearches sets the results of searches in one space.
func (x *Index) runSearches(ctx context.Context, searches []*pendingSearch) {
	queries := make([]vector.Query, len(searches))
	isHeavy := false
	for i, search := range searches {
		request := search.request
		queries[i] = vector.Query{
			Generation: request.Generation, Vector: request.Vector, K: getHitLimit(request),
			Filters: search.filters, Predicate: search.program, Shards: search.shards, Buffer: &search.found,
			Approximate: search.ranking.approximate, Effort: search.ranking.effort,
		}
		if request.VectorName != "" {
			queries[i].Payloads = vector.PayloadRule{RemainingBytes: math.MaxInt}
		} else if !x.options.KeepsBodiesInEngine {
			queries[i].Payloads = buildValueRule(request)
		}
		isHeavy = isHeavy || isHeavyRequest(request)
	}
	var results []vector.Result
	if space := searches[0].space; isHeavy {
		results = x.heavyPermits.searchVectors(ctx, space.searcher, queries)
	} else {
		results = space.scheduler.search(queries)
	}
	for i, found := range results {
		searches[i].finish(found, x.options.KeepsBodiesInEngine)
	}
}

// getHitLimit returns the number of hits to find. The samples keep request.K, for which the recall is declared.
func getHitLimit(request *genpinv1.SearchQuery) int {
	return int(min(request.K, cmp.Or(request.HitLimit, request.K)))
}

// buildValueRule returns the rule that selects the hits with a value.
func buildValueRule(request *genpinv1.SearchQuery) vector.PayloadRule {
	switch {
	case request.IncludeValues:
		return vector.PayloadRule{RemainingBytes: limits.MaxResponseBytes}
	case request.PrefersLabels:
		return vector.PayloadRule{RemainingBytes: maxLabelledValueBytes}
	case request.ValuesAfterGeneration == 0 || request.ValuesAfterGeneration >= request.Generation:
		return vector.PayloadRule{}
	}
	return vector.PayloadRule{MinCreated: request.ValuesAfterGeneration + 1, RemainingBytes: maxOptionalValueBytes}
}

// begin validates query, and sets result.Err or the fields that describe the query.
func (p *pendingSearch) begin(query Query, result *Result) {
	request := query.Request
	p.request = request
	p.result = result
	p.stores = p.stores[:0]
	p.shards = p.shards[:0]
	p.filters = p.filters[:0]
	p.program = nil
	p.ranking = ranking{}
	if request.GetK() < 1 || request.GetK() > limits.MaxK {
		result.Err = fmt.Errorf("%w: k is %d, expected 1 to %d", ErrInvalidQuery, request.GetK(), limits.MaxK)
		return
	}
	if request.Predicate != nil {
		program, err := predicate.CompileQuery(request)
		if err != nil {
			result.Err = err
			return
		}
		p.program = program
	}
	for _, set := range request.Filters {
		p.filters = append(p.filters, set.GetLabels())
	}
	if request.Text == "" {
		p.selectRows(query.Stores)
	}
}

// selectRows is the rest of begin for a query with a vector.
func (p *pendingSearch) selectRows(stores []*Store) {
	request := p.request
	result := p.result
	for _, store := range stores {
		// The counts and the ranking are read first, so that the check of the floor validates them.
		rows, missingCount, err := store.findRows(request.VectorName, request.Generation)
		if err == nil && p.space == nil {
			// All shards have the same manifest.
			p.ranking, err = store.findRanking(request)
		}
		result.MissingVectorCount += uint64(missingCount)
		result.InvalidDocumentCount += uint64(store.documentCounts[markedDocument].getCount(request.Generation))
		if err = cmp.Or(store.checkReadable(request.Generation), err); err != nil {
			*result = Result{Err: err, FailedStore: store}
			return
		}
		if rows == nil {
			continue
		}
		if p.space != nil && p.space != rows.space {
			*result = Result{Err: errMixedSchemas, FailedStore: store}
			return
		}
		p.space = rows.space
		p.stores = append(p.stores, store)
		p.shards = append(p.shards, rows.Shard)
	}
}

// finish sets p.result.
func (p *pendingSearch) finish(found vector.Result, keepsBodiesInEngine bool) {
	result := p.result
	result.Release = p.release
	if found.Err != nil {
		result.Err = translateError(found.Err)
		if !errors.Is(found.Err, ErrInvalidQuery) {
			result.FailedStore = p.stores[found.FailedShardIndex]
		}
		return
	}
	p.space.samples.offerQuery(p.request)
	isNamed := p.request.VectorName != ""
	if isNamed {
		decodeNamedHits(found.Hits)
	}
	p.setHits(found, keepsBodiesInEngine || isNamed)
}

// setHits completes p.result. Unless needsBodies is set, found has the values that the query asks for.
func (p *pendingSearch) setHits(found vector.Result, needsBodies bool) {
	result := p.result
	valueRule := found.Payloads
	if needsBodies {
		valueRule = buildValueRule(p.request)
		result.FailedStore, result.Err = p.readBodies(found.Hits, &valueRule)
		if result.Err != nil {
			return
		}
	}
	if valueRule.RemainingBytes <= 0 && p.request.IncludeValues {
		// The hits have ids as well, so values that exactly fill the limit exceed it too.
		size := limits.MaxResponseBytes + max(-valueRule.RemainingBytes, 1)
		result.Err = apierror.NewLimitExceeded("search result", size, limits.MaxResponseBytes, "bytes")
		return
	}
	p.messages = slices.Grow(p.messages[:0], len(found.Hits))[:len(found.Hits)]
	kernel.PrefetchSlice(p.messages)
	p.rankScores = slices.Grow(p.rankScores[:0], len(found.Hits))[:len(found.Hits)]
	p.hits = p.hits[:0]
	omitsText := p.request.PrefersLabels && !p.request.IncludeValues
	for i, hit := range found.Hits {
		if omitsText && len(hit.Payload) > 0 {
			hit.Payload = removeText(hit.Payload)
		}
		p.messages[i] = genpinv1.SearchHit{Id: hit.ID, Score: hit.Score, WrittenGeneration: hit.Created, Value: hit.Payload}
		if hit.RankScore != hit.Score {
			p.rankScores[i] = hit.RankScore
			p.messages[i].RankScore = &p.rankScores[i]
		}
		p.hits = append(p.hits, &p.messages[i])
	}
	result.Hits = p.hits
}

// removeText overwrites the text of body with an empty one, so that a body without labels is not taken for an absent one.
func removeText(body []byte) []byte {
	labels, _ := storewire.SplitDocument(slices.Clip(body))
	return wire.AppendHeader(labels, storewire.DocumentText, 0)
}

// readBodies sets the Payload of the hits that rule selects from their stores. It waits for a disk only if the query
// requires values. The gateway fetches one that it lacks with a lookup, which then loads it into the cache.
func (p *pendingSearch) readBodies(hits []vector.Hit, rule *vector.PayloadRule) (failedStore *Store, err error) {
	p.engineValues = p.engineValues[:0]
	p.session.IsNonBlocking = !p.request.IncludeValues
	defer p.session.Reset()
	if p.request.IncludeValues {
		p.prefetchBodies(hits)
	}
	for i := range hits {
		hit := &hits[i]
		if !rule.CanSelectPayload(hit.Created) {
			continue
		}
		store := p.stores[hit.ShardIndex]
		extended, versionGeneration, err := store.readBody(&p.session, hit.ID, p.request.Generation, p.engineValues)
		if errors.Is(err, mvcc.ErrNotCached) {
			continue
		} else if err != nil {
			return store, err
		}
		if versionGeneration != hit.Created {
			return store, fmt.Errorf("document: at generation %d the index has version %d and the engine version %d", p.request.Generation, hit.Created, versionGeneration)
		}
		body := extended[len(p.engineValues):]
		p.engineValues = extended
		if rule.Take(hit.Created, len(body)) && len(body) > 0 {
			hit.Payload = slices.Clip(body)
		}
	}
	return nil, nil
}
