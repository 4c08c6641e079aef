package check

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/bench/source"
)

// sampledSearch is an answer whose documents are compared with a brute-force search.
type sampledSearch struct {
	*observation
	vector []float64
	// lastScore and lastKey are those of hit number K. With fewer hits, every eligible document must be one.
	lastScore  float64
	lastKey    source.Key
	isViolated atomic.Bool

	// missingScores has those of the documents that an approximate search has missed.
	missingMutex  sync.Mutex
	missingScores []float64
}

// noteMissing takes a document that ranks before the last hit. It reports whether an approximate search may miss it:
// one with K hits may, unless the query is the document's own vector.
func (s *sampledSearch) noteMissing(score float64) (isPermitted bool) {
	s.missingMutex.Lock()
	defer s.missingMutex.Unlock()
	s.missingScores = append(s.missingScores, score)
	return len(s.documents) == source.K && score < 1-scoreTolerance
}

// computeRecall returns the share of the hits among the best K of the hits and the missing documents.
func (s *sampledSearch) computeRecall() float64 {
	slices.Sort(s.missingScores)
	foundCount := 0
	for rank, score := range s.scores {
		lowerCount, _ := slices.BinarySearch(s.missingScores, float64(score))
		if rank+len(s.missingScores)-lowerCount < source.K {
			foundCount++
		}
	}
	return float64(foundCount) / float64(min(len(s.scores)+len(s.missingScores), source.K))
}

func fillUnitVector(unit []float64, scratch []float32, dataset *source.Dataset, id source.VectorID) {
	dataset.FillVector(scratch, id)
	norm := math.Sqrt(computeDot(scratch, scratch))
	for i, value := range scratch {
		unit[i] = float64(value) / norm
	}
}

// checkSearches scores every version of every document against each sample that can see it, in float64.
// It reports a document that is missing although it ranks before the sample's last hit. With a recall in the
// profile, it adds to Report.Recalls instead.
func (c *Checker) checkSearches(observations []*observation) {
	dataset, comparer := c.model.dataset, c.comparers[0]
	dimension := dataset.Profile.Dimension
	slices.SortFunc(observations, func(a, b *observation) int { return cmp.Compare(a.generation, b.generation) })
	samples := make([]*sampledSearch, len(observations))
	for i, o := range observations {
		sample := &sampledSearch{observation: o, vector: make([]float64, dimension), lastScore: math.Inf(-1)}
		fillUnitVector(sample.vector, comparer.scratchVector, dataset, o.query.Vector)
		if len(o.documents) == source.K && o.documents[source.K-1].key.Kind() == source.KindOwnDocument {
			// The model may have discarded its version. compareDocuments has checked the score.
			sample.lastScore = float64(o.scores[source.K-1]) + scoreTolerance
		} else if len(o.documents) == source.K {
			comparer.observation, comparer.generation = o, o.generation
			sample.lastKey = o.documents[source.K-1].key
			last := make([]float64, dimension)
			fillUnitVector(last, comparer.scratchVector, dataset, dataset.GetDocument(sample.lastKey, comparer.resolve(sample.lastKey).stamp).Vector)
			sample.lastScore = computeDot(sample.vector, last)
		}
		samples[i] = sample
	}
	var group sync.WaitGroup
	threadCount := runtime.GOMAXPROCS(0)
	for thread := range threadCount {
		group.Go(func() {
			unit, scratch := make([]float64, dimension), make([]float32, dimension)
			for index := thread; index < dataset.GetDocumentIDCount(); index += threadCount {
				c.checkDocumentRank(source.NewKey(source.KindDocument, uint32(index), 0, 0), samples, unit, scratch)
			}
		})
	}
	group.Wait()
	for _, sample := range samples {
		if dataset.Profile.Recall > 0 && !sample.isReadBack && len(sample.documents) > 0 {
			c.report.Recalls = append(c.report.Recalls, sample.computeRecall())
		}
	}
}

// checkDocumentRank checks one document against samples, which are ordered by generation.
func (c *Checker) checkDocumentRank(key source.Key, samples []*sampledSearch, unit []float64, scratch []float32) {
	dataset, uncertainWrites := c.model.dataset, c.model.uncertainWrites[key]
	for len(samples) > 0 {
		found := c.model.findVersion(key, samples[len(samples)-1].generation)
		first := sort.Search(len(samples), func(i int) bool { return samples[i].generation >= found.generation })
		visibleTo := samples[first:]
		if samples = samples[:first]; found.stamp.IsDelete() {
			continue
		}
		document := dataset.GetDocument(key, found.stamp)
		fillUnitVector(unit, scratch, dataset, document.Vector)
		for _, sample := range visibleTo {
			if !dataset.MatchesDocument(&sample.query, sample.modelMask, document.Attributes) {
				continue
			}
			score := computeDot(sample.vector, unit)
			if ranksBefore := score > sample.lastScore+scoreTolerance || score == sample.lastScore && key < sample.lastKey; !ranksBefore {
				continue
			}
			_, isHit := findItem(sample.documents, key)
			isUncertain := slices.ContainsFunc(uncertainWrites, func(write uncertainWrite) bool {
				return write.floor < sample.generation && write.ceiling >= found.generation
			})
			if isHit || isUncertain {
				continue
			}
			isPermitted := dataset.Profile.Recall > 0 && sample.noteMissing(score)
			if !isPermitted && !sample.isViolated.Swap(true) {
				c.ReportViolation("P8", "generation %d: %v with score %v is missing from %d hits, the last with score %v",
					sample.generation, key, score, len(sample.documents), sample.lastScore)
			}
		}
	}
}
