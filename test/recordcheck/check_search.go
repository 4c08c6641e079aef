package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const (
	checkSearchRepeats = "P8 a search repeats at its generation: on any gateway and replica, with or without the cache"
	checkSearchHits    = "P8 k matches give k hits, in order, each with the body and score of that generation"
	checkSearchExact   = "P8 an exact search, and that of one keyword, gives the top k"
	checkSearchRecall  = "P8 the mean recall of a run reaches the schema's"
)

// candidate is a document that matches a search. rankingScore is its inner product, or the frequency of the words.
type candidate struct {
	version
	id           string
	rankingScore float32
}

// searchTotals accumulates what the checks of several searches compare.
type searchTotals struct {
	// firstAnswers holds the hits of each generation and query.
	firstAnswers              map[string]string
	foundCount, expectedCount int
}

func (r read) isCorpusSearch() bool { return r.request.Documents.GetK() == searchResultCount }

// matchDocument reports whether found matches query.
func matchDocument(query *genpinv1.DocumentQuery, found version) (match candidate, isMatch bool) {
	put := found.event.GetPutDocument()
	if put == nil || len(query.Filters) > 0 && !slices.Contains(put.Labels, "topic="+query.Filters[0].Values[0]) {
		return candidate{}, false
	}
	match = candidate{version: found, id: put.Id}
	if len(query.Vector) > 0 {
		for index, component := range put.Vector {
			match.rankingScore += component * query.Vector[index]
		}
		return match, len(put.Vector) > 0
	}
	for queryWord := range strings.FieldsSeq(query.Text) {
		for word := range strings.SplitSeq(put.Text, " ") {
			if word == queryWord {
				match.rankingScore++
			}
		}
	}
	return match, match.rankingScore > 0
}

// listBestCandidates returns the top k matches of query at generation, by descending rankingScore and ascending id.
func (m *model) listBestCandidates(query *genpinv1.DocumentQuery, generation uint64) (best []candidate) {
	for _, versions := range m.documentVersions {
		match, isMatch := matchDocument(query, m.findVersion(versions, generation))
		if !isMatch || len(best) == searchResultCount && match.rankingScore < best[len(best)-1].rankingScore {
			continue
		}
		best = append(best, match)
		slices.SortFunc(best, func(a, b candidate) int {
			return cmp.Or(cmp.Compare(b.rankingScore, a.rankingScore), cmp.Compare(a.id, b.id))
		})
		best = best[:min(len(best), searchResultCount)]
	}
	return best
}

func (c *checker) checkSearch(r read) {
	query := r.request.Documents
	hits := r.response.Documents
	key := fmt.Sprint(r.response.Generation, query)
	answer := fmt.Sprint(hits)
	if firstAnswer, isRepetition := c.firstAnswers[key]; isRepetition {
		c.require(checkSearchRepeats, answer == firstAnswer, "%v: has %s, but earlier %s", r, answer, firstAnswer)
		return
	}
	c.firstAnswers[key] = answer

	candidates := c.listBestCandidates(query, r.response.Generation)
	expectedCount := len(candidates)
	isValid := len(hits) == expectedCount
	foundCount := 0
	for hitIndex, hit := range hits {
		expected, isMatch := matchDocument(query, c.getVersion(itemKey{"document", hit.Id, ""}, r.response.Generation))
		if !isMatch {
			isValid = false
			continue
		}
		if slices.ContainsFunc(candidates, func(other candidate) bool { return other.id == hit.Id }) {
			foundCount++
		}
		put := expected.event.GetPutDocument()
		hasBody := hit.WrittenGeneration == expected.generation && hit.Text == put.Text &&
			slices.Equal(hit.Labels, put.Labels)
		hasScore := query.Text != "" || hit.Score == expected.rankingScore
		isOrdered := hitIndex == 0 ||
			cmp.Or(cmp.Compare(hit.Score, hits[hitIndex-1].Score), cmp.Compare(hits[hitIndex-1].Id, hit.Id)) < 0
		isValid = isValid && hasBody && hasScore && isOrdered
	}
	c.require(checkSearchHits, isValid, "%v: has %s, expected %v", r, answer, candidates)
	switch {
	case query.Exact || len(strings.Fields(query.Text)) == 1:
		c.require(checkSearchExact, foundCount == expectedCount, "%v: has %s, expected %v",
			r, answer, candidates)
	case query.Text == "":
		c.foundCount += foundCount
		c.expectedCount += expectedCount
		c.coverage["approximate searches"]++
		if foundCount < expectedCount {
			c.coverage["approximate searches that differ from the exact top k"]++
		}
	}
}

func (c *checker) checkRecall() {
	if c.expectedCount > 0 {
		recall := float64(c.foundCount) / float64(c.expectedCount)
		c.require(checkSearchRecall, recall >= targetRecall, "it is %.3f, expected %v", recall, targetRecall)
	}
}
