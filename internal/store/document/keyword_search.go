package document

import (
	"cmp"
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/keyword"
	"github.com/bilmora/genpin/internal/vector"
)

// searchKeywords answers a query that has a text. It follows p.begin.
func (p *pendingSearch) searchKeywords(stores []*Store) {
	result := p.result
	query := keyword.Query{Generation: p.request.Generation, K: getHitLimit(p.request), Filters: p.filters, Predicate: p.program}
	var statistics *keyword.Statistics
	for _, store := range stores {
		k := store.keywords.Load()
		if k == nil || query.Generation < k.firstGeneration {
			*result = Result{Err: fmt.Errorf("%w: the schema of generation %d has no keywords", ErrInvalidQuery, query.Generation)}
			return
		}
		var err error
		statistics, err = store.findStatistics(query.Generation) // all shards have the same
		if err = cmp.Or(k.getRefusal(), err); err != nil {
			*result = Result{Err: err, FailedStore: store}
			return
		}
		query.Indexes = append(query.Indexes, &k.Index)
		result.InvalidDocumentCount += uint64(store.documentCounts[markedDocument].getCount(query.Generation))
	}
	rules := keyword.SelectRules(p.request.IsBeforeFormat_5)
	terms, refusal := rules.ParseQuery("text", p.request.Text)
	if refusal != nil {
		*result = Result{Err: refusal}
		return
	}
	weights := statistics.ComputeWeights(terms)
	result.KeywordWeights = &genpinv1.KeywordWeights{AverageLength: weights.AverageLength, Terms: weights.Terms}
	if query.Scorer, result.Err = rules.NewScorer(terms, weights); result.Err != nil {
		return
	}
	var hits []vector.Hit
	for _, hit := range keyword.Search(query) {
		hits = append(hits, vector.Hit{
			ID: hit.ID, Score: hit.Score, RankScore: hit.Score, Created: hit.Created, ShardIndex: hit.IndexNumber,
		})
	}
	// The floor validates the statistics, the counts and the hits.
	for _, store := range stores {
		if err := store.checkReadable(query.Generation); err != nil {
			*result = Result{Err: err, FailedStore: store}
			return
		}
	}
	p.stores = append(p.stores, stores...)
	result.Release = p.release
	p.setHits(vector.Result{Hits: hits}, true)
}
