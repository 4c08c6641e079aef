package vector

import (
	"slices"
	"sort"
)

const (
	// A search is seeded from at most maxSeedClusters clusters, each with at most
	// 1/seedShareDivisor of the rows, because a seed scan is not shared with other queries.
	maxSeedClusters  = 4
	seedShareDivisor = 8
)

// selection is the rows of one segment that a query still has to scan.
type selection struct {
	// spans is ascending and disjoint.
	spans      []span
	isFiltered bool
	matches    bitmap
	// rowCount is the number of rows in spans that match.
	rowCount int
}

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

// selectRows fills the selections of a search, one per segment.
func (s *scanner) selectRows(query *search, main *mainSegment, segments []*segment) {
	query.selections = slices.Grow(query.selections[:0], len(segments))[:len(segments)]
	for i, source := range segments {
		selected := &query.selections[i]
		selected.clearSpans()
		rowCount := source.rowCount.Load()
		if selected.isFiltered = len(query.filters) > 0; selected.isFiltered {
			source.evaluateFilters(query.filters, &selected.matches, &s.union)
		}
		selected.addSpan(span{0, rowCount})
		selected.updateRowCount()
	}
	if query.selections[0].rowCount > 0 {
		s.pruneMainSegment(query, main)
	}
}

// pruneMainSegment scans the clusters nearest to the query to get a threshold, and
// then selects the groups that may have a visible row above it.
func (s *scanner) pruneMainSegment(query *search, main *mainSegment) {
	selected, anchorCount := &query.selections[0], main.anchors.count()
	var bound groupBound
	var seeds []int
	// Projecting on the anchors costs as much as scanning that many rows.
	if anchorCount > 0 && selected.rowCount > 2*anchorCount {
		bound, seeds = s.scanSeeds(query, main)
	}

	threshold := query.threshold
	clusters := s.clusters[:0]
	if threshold == negativeInfinity {
		bound = groupBound{}
		for index := range anchorCount {
			clusters = append(clusters, index)
		}
	} else {
		for index, shape := range main.pruning.clusterShapes {
			if bound.computeCenterTerm(index, shape.length)+bound.computeResidualTerm(shape.residual, bound.clusterAlignments[index]) >= threshold {
				clusters = append(clusters, index)
			}
		}
	}
	clusters = slices.DeleteFunc(clusters, func(index int) bool { return slices.Contains(seeds, index) })
	s.clusters = append(clusters, anchorCount)
	main.selectGroups(query, s.clusters, &bound)
}

// scanSeeds scans the nearest clusters until the search has k rows. It returns their indexes and the query's bound.
func (s *scanner) scanSeeds(query *search, main *mainSegment) (bound groupBound, seeds []int) {
	anchors, selected := main.anchors, &query.selections[0]
	s.anchorDots, s.projections = slices.Grow(s.anchorDots[:0], len(anchors.rows)), slices.Grow(s.projections[:0], len(anchors.rows))
	projections := s.projections[:anchors.count()]
	anchors.projectCodes(&query.vector, s.anchorDots[:len(anchors.rows)], s.projections[:len(anchors.rows)])
	for len(seeds) < min(maxSeedClusters, anchors.count()) && query.threshold == negativeInfinity {
		nearest, highest := 0, negativeInfinity
		for index, projection := range projections {
			if projection > highest && !slices.Contains(seeds, index) {
				nearest, highest = index, projection
			}
		}
		if len(seeds) == 0 {
			bound = main.newGroupBound(&query.vector, projections, nearest)
		}
		main.selectGroups(query, []int{nearest}, &groupBound{})
		if selected.rowCount > len(main.slots)/seedShareDivisor {
			break
		}
		seeds = append(seeds, nearest)
		s.scanSelection(&query.collector, &main.segment, selected, span{0, main.rowCount.Load()})
		query.rerankCandidates()
	}
	return bound, seeds
}

// selectGroups replaces the query's selection in m by the groups of the given
// clusters, in ascending order, that neither their lifetime nor bound excludes.
func (m *mainSegment) selectGroups(query *search, clusters []int, bound *groupBound) {
	selected, generation, threshold := &query.selections[0], query.generation, query.threshold
	selected.clearSpans()
	for regionIndex := range m.regions {
		source := &m.regions[regionIndex]
		if !source.mayHaveVisibleRow(generation) {
			continue
		}
		for _, index := range clusters {
			members := &source.clusters[index]
			if !members.mayHaveVisibleRow(generation) {
				continue
			}
			isBounded := bound.projections != nil && index < m.anchors.count()
			if !isBounded && members.hasOnlyVisibleRows(generation) {
				selected.addSpan(members.rows)
				continue
			}
			var centerTerm float32
			if isBounded {
				centerTerm = bound.computeCenterTerm(index, m.pruning.clusterShapes[index].length)
			}
			for i := members.groups.start; i < members.groups.end; i++ {
				candidate := &m.groups[i]
				if isBounded && centerTerm+bound.computeResidualTerm(candidate.residual, bound.groupAlignments[i]) < threshold {
					continue
				}
				if candidate.minCreated <= generation && generation < candidate.maxDeleted {
					selected.addSpan(candidate.rows)
				}
			}
		}
	}
	selected.updateRowCount()
}
