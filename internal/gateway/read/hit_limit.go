package read

import "math"

// Documents are assigned to shards by a hash, so the number of a search's top k hits in one part of the store is
// binomial. A divided search therefore asks each part for fewer than k, which lets its host stop earlier. If the merge uses
// all the hits that a part was allowed, that part may have further ones that belong to the answer, and the search is
// repeated with k. The answer is the same either way. See journal/divided-searches.md.

// hitLimitDeviations standard deviations above the mean are exceeded by about one part in 500.
const hitLimitDeviations = 3

// estimateHitLimit returns how many of the top k to request from a part that has share of the shards.
func estimateHitLimit(k int, share float64) int {
	mean := float64(k) * share
	return min(k, int(math.Ceil(mean+hitLimitDeviations*math.Sqrt(mean*(1-share))))+1)
}

// repeatSearch discards the results of the shared documents, and requests k hits from every part.
func (r *Read) repeatSearch() {
	d := &r.documents
	ownerID, own := d.ownerID, d.own
	d.reset()
	d.ownerID, d.own = ownerID, own
	r.addSearches(r.buildSearch(), int(r.documentQuery.K))
}
