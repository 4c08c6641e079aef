package document

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/keyword"
	"github.com/bilmora/genpin/internal/vector"
)

// The cost of a keyword search is known only while it runs. So each begins in a pass of the scheduler, and is heavy if it
// does not end within its first time slice. It is then declined, or starts again with the heavy permits.

// keywordQuery is a query with a text, for which search.begin has succeeded.
type keywordQuery struct {
	ctx    context.Context
	search *pendingSearch
	stores []*Store
}

// keywordSearcher runs the first time slice of each query. Its result says whether that has completed the query.
type keywordSearcher struct{}

func (keywordSearcher) GetEfficientBatchSize() int { return 1 }

func (keywordSearcher) Search(queries []keywordQuery, _ vector.Parallelizer) []bool {
	areComplete := make([]bool, len(queries))
	for index, query := range queries {
		areComplete[index] = query.ctx.Err() == nil && query.search.searchKeywords(query.stores, func() bool { return false })
	}
	return areComplete
}

// startKeywordSearches returns a group that is done once queries have their results.
func (x *Index) startKeywordSearches(queries []keywordQuery) *sync.WaitGroup {
	searches := new(sync.WaitGroup)
	searches.Go(func() {
		for index, isComplete := range x.keywordScheduler.search(queries) {
			switch query := queries[index]; {
			case isComplete:
			case query.search.request.IsDeclinable && query.ctx.Err() == nil:
				*query.search.result = Result{IsDeclined: true}
			default:
				searches.Go(func() { x.runHeavyKeywordSearch(query) })
			}
		}
	})
	return searches
}

func (x *Index) runHeavyKeywordSearch(query keywordQuery) {
	err := x.heavyPermits.acquire(query.ctx)
	yield := func() bool {
		x.heavyPermits.release()
		err = x.heavyPermits.acquire(query.ctx)
		return err == nil
	}
	if err == nil && query.search.searchKeywords(query.stores, yield) {
		x.heavyPermits.release()
	} else {
		*query.search.result = Result{Err: err}
	}
}

// searchKeywords sets p.result, unless yield, which is keyword.Query.Yield, ends the search.
func (p *pendingSearch) searchKeywords(stores []*Store, yield func() bool) (isComplete bool) {
	result := p.result
	*result = Result{}
	query := keyword.Query{Generation: p.request.Generation, K: getHitLimit(p.request), Filters: p.filters, Predicate: p.program}
	query.Yield = yield
	var statistics *keyword.Statistics
	for _, store := range stores {
		k := store.keywords.Load()
		if k == nil || query.Generation < k.firstGeneration {
			*result = Result{Err: fmt.Errorf("%w: the schema of generation %d has no keywords", ErrInvalidQuery, query.Generation)}
			return true
		}
		var err error
		statistics, err = store.findStatistics(query.Generation) // all shards have the same
		if err = cmp.Or(k.getRefusal(), err); err != nil {
			*result = Result{Err: err, FailedStore: store}
			return true
		}
		query.Indexes = append(query.Indexes, &k.Index)
		result.InvalidDocumentCount += uint64(store.documentCounts[markedDocument].getCount(query.Generation))
	}
	rules := keyword.SelectRules(p.request.IsBeforeFormat_5)
	terms, refusal := rules.ParseQuery("text", p.request.Text)
	if refusal != nil {
		*result = Result{Err: refusal}
		return true
	}
	weights := statistics.ComputeWeights(terms)
	result.KeywordWeights = &genpinv1.KeywordWeights{AverageLength: weights.AverageLength, Terms: weights.Terms}
	if query.Scorer, result.Err = rules.NewScorer(terms, weights); result.Err != nil {
		return true
	}
	found := keyword.Search(query)
	if found == nil {
		return false
	}
	var hits []vector.Hit
	for _, hit := range found {
		hits = append(hits, vector.Hit{
			ID: hit.ID, Score: hit.Score, RankScore: hit.Score, Created: hit.Created, ShardIndex: hit.IndexNumber,
		})
	}
	// The floor validates the statistics, the counts and the hits.
	for _, store := range stores {
		if err := store.checkReadable(query.Generation); err != nil {
			*result = Result{Err: err, FailedStore: store}
			return true
		}
	}
	p.stores = append(p.stores, stores...)
	result.Release = p.release
	p.setHits(vector.Result{Hits: hits}, true)
	return true
}
