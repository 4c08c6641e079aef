package vector

import (
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

const (
	// A search is seeded from at most maxSeedClusters clusters, each with at most
	// 1/seedShareDivisor of the rows, because a seed scan is not shared with other queries.
	maxSeedClusters  = 4
	seedShareDivisor = 8
	// If most clusters pass their bound, sampleClusterCount of them show whether screening is cheaper than a full scan.
	sampleClusterCount = 8
	// sketchCost is the time to screen a row, and survivorCost to scan one that passed, in the unit of kernel.Set.PanelCost.
	sketchCost, survivorCost = 0.15, 1.5
	// Only a full scan can be split among cores, so a screening of more than partDuration must cost less than this.
	maxUnsplitCost = 0.4
)

// selection is the rows of one segment that a query still has to scan.
type selection struct {
	// spans is ascending and disjoint.
	spans      []span
	isFiltered bool
	matches    bitmap
	// rowCount is the number of rows in spans that match.
	rowCount int
	// split is the query in the basis of the segment, if that has one.
	split *splitQuery
}

// getEnd returns the end of the last span. There must be one.
func (s *selection) getEnd() uint32 { return s.spans[len(s.spans)-1].end }

func (s *selection) addSpan(rows span) {
	if last := len(s.spans) - 1; last >= 0 && s.spans[last].end == rows.start {
		s.spans[last].end = rows.end
	} else if rows.start < rows.end {
		s.spans = append(s.spans, rows)
	}
}

func (s *selection) clearSpans() { s.spans, s.rowCount = s.spans[:0], 0 }

func (s *selection) updateRowCount() {
	s.rowCount = 0
	for _, rows := range s.spans {
		if s.isFiltered {
			s.rowCount += s.matches.countRows(rows)
		} else {
			s.rowCount += rows.countRows()
		}
	}
}

// findSpansAfter returns the spans that end after row.
func (s *selection) findSpansAfter(row uint32) []span {
	return s.spans[sort.Search(len(s.spans), func(i int) bool { return s.spans[i].end > row }):]
}

func (s *selection) setSpan(rows span) {
	s.clearSpans()
	s.addSpan(rows)
	s.updateRowCount()
}

// prunedSegment is a segment whose clusters a query can exclude.
type prunedSegment struct {
	*sortedSegment
	selected *selection
	// matchShare is the share of the rows that pass the filters.
	matchShare float64
	probe      *probe
}

// selectRows fills the selections of a search, one per segment of pinned. It returns the time that the query's
// predicate took on the tails, where a range visits every row.
func (s *scanner) selectRows(query *search, pinned *view) (tailTime time.Duration) {
	query.selections = resizeSlice(query.selections, len(pinned.segments))
	s.pruned = s.pruned[:0]
	matchCount, rowCount := 0, 0
	for i, source := range pinned.segments {
		selected := &query.selections[i]
		if selected.clearSpans(); !source.mayHaveVisibleRow(query.generation) {
			continue
		}
		rows := span{0, source.rowCount.Load()}
		selected.isFiltered = query.isFiltered()
		if isTail := i >= len(pinned.sorted); isTail && query.request.Predicate != nil {
			start := time.Now()
			selected.matches = s.filter.evaluateFilters(&source.attributes, query, selected.matches)
			tailTime += time.Since(start)
		} else if selected.isFiltered {
			selected.matches = s.filter.evaluateFilters(&source.attributes, query, selected.matches)
		}
		if i < len(pinned.sorted) {
			rows.end = pinned.sorted[i].findUnclusteredRows(query.generation).end
		}
		selected.setSpan(rows)
		if i < len(pinned.sorted) && pinned.sorted[i].clusterCount > 0 && selected.rowCount > 0 {
			s.pruned = append(s.pruned, prunedSegment{sortedSegment: pinned.sorted[i], selected: selected, matchShare: float64(selected.rowCount) / float64(rows.end)})
			matchCount, rowCount = matchCount+selected.rowCount, rowCount+int(rows.end)
		}
	}
	// Projecting on the anchors costs as much as scanning that many rows.
	if len(s.pruned) > 0 && matchCount > 2*s.pruned[0].clusterCount {
		s.prepareProbes(query)
		s.scanSeeds(query, rowCount/seedShareDivisor)
		for _, source := range s.pruned {
			s.pruneSegment(query, source)
		}
	}
	clear(s.pruned)
	return tailTime
}

// prepareProbes sets s.probes. Segments with one anchor set are adjacent, and share a probe.
func (s *scanner) prepareProbes(query *search) {
	s.probes = resizeSlice(s.probes, len(s.pruned))
	count := 0
	for i := range s.pruned {
		source := &s.pruned[i]
		if i == 0 || source.anchors != s.pruned[i-1].anchors {
			s.probes[count].reset(source.anchors, &query.vector)
			count++
		}
		source.probe = &s.probes[count-1]
		source.probe.prefetchAlignments(source.sortedSegment)
	}
	s.probes = s.probes[:count]
}

// scanSeeds scans the nearest clusters of at most maxRowCount rows, until the search has k rows and so a threshold.
func (s *scanner) scanSeeds(query *search, maxRowCount int) {
	for round := 0; round < maxSeedClusters && query.threshold == negativeInfinity; round++ {
		for i := range s.probes {
			p := &s.probes[i]
			if len(p.seeds) == p.anchors.count() {
				continue
			}
			seed, matchCount := p.findNextSeed(), 0
			for _, source := range s.pruned {
				if source.probe == p {
					source.selected.setSpan(source.getClusterRows(seed))
					matchCount += source.selected.rowCount
				}
			}
			if matchCount > maxRowCount || query.isFiltered() && matchCount*maxSeedClusters < query.k {
				return
			}
			p.seeds = append(p.seeds, seed)
			for _, source := range s.pruned {
				if source.probe == p {
					source.prefetchSummaries(source.getClusterRows(seed))
					s.scanSelection(&query.collector, &source.segment, source.selected, span{0, source.rowCount.Load()})
				}
			}
		}
		query.rerankCandidates(0)
	}
}

// pruneSegment scans the clustered rows outside the seeds that may reach the threshold, or
// selects all of them if they are too many. It also selects the unclustered rows.
func (s *scanner) pruneSegment(query *search, source prunedSegment) {
	selected, isScreened := source.selected, query.threshold != negativeInfinity
	if isScreened {
		s.clusters = source.probe.listClusters(source.sortedSegment, query.threshold, s.clusters, &s.clusterMasks)
		isScreened = 2*len(s.clusters) <= source.clusterCount
		if !isScreened {
			query.isWeak = query.isWeak || !selected.isFiltered
			cost := s.estimateScreeningCost(source, query.threshold)
			isScreened = cost < min(query.fullScanCost, survivorCost*source.matchShare) && (cost < maxUnsplitCost || estimateScanDuration(cost*float64(len(source.rows)), s.stride) < partDuration)
		}
	}
	selected.clearSpans()
	if isScreened {
		s.scanSurvivors(&query.collector, &source.segment, selected, source.probe.screenClusters(source.sortedSegment, s.clusters, query.threshold, &s.groups))
	} else {
		var start uint32
		slices.Sort(source.probe.seeds)
		for _, seed := range source.probe.seeds {
			rows := source.getClusterRows(seed)
			selected.addSpan(span{start, rows.start})
			start = rows.end
		}
		selected.addSpan(span{start, source.firstRows[source.countGroups()]})
	}
	selected.addSpan(source.findUnclusteredRows(query.generation))
	selected.updateRowCount()
}

// estimateScreeningCost returns the time to screen s.clusters per row of the segment, from a sample of them.
func (s *scanner) estimateScreeningCost(source prunedSegment, threshold float32) float64 {
	sample, rowCount := s.clusters[:min(len(s.clusters), sampleClusterCount)], 0
	for _, cluster := range sample {
		rowCount += source.getClusterRows(cluster).countRows()
	}
	survivorCount := 0
	for _, survivor := range source.probe.screenClusters(source.sortedSegment, sample, threshold, &s.groups) {
		survivorCount += bits.OnesCount32(survivor.Rows)
	}
	cost := sketchCost*float64(len(s.groups.indexes)*kernel.BlockRows) + survivorCost*source.matchShare*float64(survivorCount)
	return cost / float64(max(rowCount, 1)) * float64(len(s.clusters)) / float64(source.clusterCount)
}
