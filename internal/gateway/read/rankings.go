package read

import (
	"bytes"
	"cmp"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/cache"
	"github.com/bilmora/genpin/internal/keyword"
)

// A query with a text has a keyword ranking, and one with a vector a vector ranking. Each is the top k of the shared and
// the own documents, from a search of its own. A query with both returns the top k of their fusion.

// The rankings of a query.
const (
	vectorRanking = iota
	keywordRanking
	rankingCount
)

// fusionRankOffset is the usual constant of reciprocal rank fusion (Cormack, Clarke and Büttcher, 2009).
const fusionRankOffset = 60

// rankedDocument is a candidate for the answer.
type rankedDocument struct {
	entry cache.Entry
	hit
	isOwn bool
}

func (r *request) hasRanking(ranking int) bool {
	query := &r.documentQuery
	if ranking == keywordRanking {
		return query.Text != ""
	}
	return query.Text == "" || len(query.Vector) > 0 || query.VectorName != ""
}

func (r *request) isHybrid() bool { return r.hasRanking(keywordRanking) && r.hasRanking(vectorRanking) }

func (r *request) checkText() (err *apierror.Error) {
	if r.documentQuery.Text != "" {
		r.terms, err = keyword.CurrentRules.ParseQuery("documents.text", r.documentQuery.Text)
	}
	return err
}

// newKeywordScorer returns the scorer that the stores have used.
func (r *Read) newKeywordScorer() (*keyword.Scorer, error) {
	var weights genpinv1.KeywordWeights
	if err := weights.UnmarshalVT(r.documents.own.keywordWeights); err != nil {
		return nil, err
	}
	rules := keyword.SelectRules(!r.hasFormat5)
	terms, refusal := rules.ParseQuery("documents.text", r.documentQuery.Text)
	if refusal != nil {
		return nil, refusal
	}
	return rules.NewScorer(terms, keyword.Weights{AverageLength: weights.AverageLength, Terms: weights.Terms})
}

// compareCandidates is the order of an answer: an own document precedes a shared one with its id and score.
func compareCandidates(a, b rankedDocument) int {
	order := cmp.Or(cmp.Compare(b.score, a.score), bytes.Compare(a.entry.ID, b.entry.ID))
	if order != 0 || a.isOwn == b.isOwn {
		return order
	}
	if a.isOwn {
		return -1
	}
	return 1
}

// combineRankings replaces the hits of the rankings by the answer's, given the own documents of each. It fails if the
// answer has an own document whose body bestDocuments has dropped.
func (r *Read) combineRankings(own [rankingCount][]rankedDocument) *apierror.Error {
	d := &r.documents
	if !r.isHybrid() && len(own[vectorRanking])+len(own[keywordRanking]) == 0 {
		return nil
	}
	selectBest := func(candidates []rankedDocument) []rankedDocument {
		slices.SortFunc(candidates, compareCandidates)
		return candidates[:min(len(candidates), int(r.documentQuery.K))]
	}
	rankings := own
	rankings[vectorRanking] = slices.Grow(rankings[vectorRanking], d.vectorHitCount)
	rankings[keywordRanking] = slices.Grow(rankings[keywordRanking], len(d.entries)-d.vectorHitCount)
	for index, entry := range d.entries {
		ranking := vectorRanking
		if index >= d.vectorHitCount {
			ranking = keywordRanking
		}
		rankings[ranking] = append(rankings[ranking], rankedDocument{entry: entry, hit: d.hits[index]})
	}
	best := append(selectBest(rankings[vectorRanking]), selectBest(rankings[keywordRanking])...)
	if r.isHybrid() {
		best = selectBest(fuseRankings(best, min(len(rankings[vectorRanking]), int(r.documentQuery.K))))
	}
	clear(d.entries)
	clear(d.hits)
	d.entries = d.entries[:0]
	d.hits = d.hits[:0]
	for _, document := range best {
		if document.isOwn && document.entry.Body == nil {
			return errResponseTooLarge
		}
		d.entries = append(d.entries, document.entry)
		d.hits = append(d.hits, document.hit)
	}
	return nil
}

// fuseRankings returns each document of two concatenated rankings once, with the sum of its reciprocal ranks as its score.
func fuseRankings(candidates []rankedDocument, firstLength int) []rankedDocument {
	for index := range candidates {
		rank := index + 1
		if index >= firstLength {
			rank -= firstLength
		}
		candidates[index].score = 1 / float32(fusionRankOffset+rank)
	}
	slices.SortFunc(candidates, func(a, b rankedDocument) int {
		a.score = b.score
		return compareCandidates(a, b)
	})
	fused := candidates[:0]
	for _, candidate := range candidates {
		if last := len(fused) - 1; last >= 0 && fused[last].isOwn == candidate.isOwn && bytes.Equal(fused[last].entry.ID, candidate.entry.ID) {
			fused[last].score += candidate.score
		} else {
			fused = append(fused, candidate)
		}
	}
	return fused
}
