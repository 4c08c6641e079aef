package vector

import (
	"slices"
	"sort"
	"unsafe"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

const (
	// A search is seeded from at most maxSeedClusters clusters, each with at most
	// 1/seedShareDivisor of the rows, because a seed scan is not shared with other queries.
	maxSeedClusters  = 4
	seedShareDivisor = 8
	// Sketches are read if at most 1/screenShareDivisor of the groups pass the group bound. Beyond that a shared scan is cheaper.
	screenShareDivisor = 3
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
	clusters := s.clusters[:0]
	if query.threshold != negativeInfinity {
		clusters = bound.appendClusters(clusters, main.anchors, query.threshold, &s.anchorMasks)
	}
	// If nearly all clusters pass the bound, too many groups do as well to repay their tests.
	if query.threshold == negativeInfinity || len(clusters) > anchorCount-anchorCount/16 {
		bound, clusters = groupBound{}, clusters[:0]
		for index := range anchorCount {
			clusters = append(clusters, index)
		}
	}
	for _, seed := range seeds {
		if position, isFound := slices.BinarySearch(clusters, seed); isFound {
			clusters = slices.Delete(clusters, position, position+1)
		}
	}
	s.clusters = append(clusters, anchorCount)
	s.selectGroups(query, main, s.clusters, &bound)
}

// scanSeeds scans the nearest clusters until the search has k rows. It returns their indexes and the query's bound.
func (s *scanner) scanSeeds(query *search, main *mainSegment) (bound groupBound, seeds []int) {
	anchorCount, selected := main.anchors.count(), &query.selections[0]
	s.projections = main.projectQuery(&query.vector, s.projections, &s.anchorMasks)
	for len(seeds) < min(maxSeedClusters, anchorCount) && query.threshold == negativeInfinity {
		nearest, highest := 0, negativeInfinity
		for index, projection := range s.projections[:anchorCount] {
			if projection > highest && !slices.Contains(seeds, index) {
				nearest, highest = index, projection
			}
		}
		if len(seeds) == 0 {
			bound = main.newGroupBound(&query.vector, s.projections, nearest)
			kernel.Prefetch(unsafe.Pointer(&bound.clusterAlignments[0]), len(bound.clusterAlignments))
		}
		s.selectGroups(query, main, []int{nearest}, &groupBound{})
		if selected.rowCount > len(main.slots)/seedShareDivisor {
			break
		}
		seeds = append(seeds, nearest)
		s.scanSelection(&query.collector, &main.segment, selected, span{0, main.rowCount.Load()})
		query.rerankCandidates()
	}
	return bound, seeds
}

// selectWholeClusters adds the rows of ascending clusters, one span per run of consecutive indexes.
func (r *region) selectWholeClusters(selected *selection, clusters []int) {
	for first := 0; first < len(clusters); {
		count := sort.Search(len(clusters)-first, func(i int) bool { return clusters[first+i] != clusters[first]+i })
		selected.addSpan(span{r.clusters[clusters[first]].rows.start, r.clusters[clusters[first+count-1]].rows.end})
		first += count
	}
}

// selectGroups replaces the query's selection in main by the groups of the given ascending
// clusters that neither their lifetime nor bound excludes. A zero bound excludes none.
func (s *scanner) selectGroups(query *search, main *mainSegment, clusters []int, bound *groupBound) {
	selected, generation := &query.selections[0], query.generation
	selected.clearSpans()
	boundedCount := 0
	if bound.tables != nil {
		boundedCount, _ = slices.BinarySearch(clusters, main.anchors.count())
	}
	addIfVisible := func(members *group) {
		if members.mayHaveVisibleRow(generation) {
			selected.addSpan(members.rows)
		}
	}
	for regionIndex := range main.regions {
		source := &main.regions[regionIndex]
		if !source.mayHaveVisibleRow(generation) {
			continue
		}
		if boundedCount > 0 {
			bound.listGroups(&s.groups, source, clusters[:boundedCount], query.threshold)
			if source.maxDeleted != notDeleted {
				// In the region of deleted rows, most groups are invisible, which is cheaper to find out.
				s.groups.retain(func(_ int, index uint32) bool { return main.groups[index].mayHaveVisibleRow(generation) })
			}
			if len(s.groups.indexes) <= len(main.groups)/screenShareDivisor {
				s.groups.screenGroups(main, &query.vector, query.threshold)
			}
			for _, index := range s.groups.indexes {
				addIfVisible(&main.groups[index])
			}
		}
		if source.hasOnlyVisibleRows(generation) {
			source.selectWholeClusters(selected, clusters[boundedCount:])
			continue
		}
		for _, index := range clusters[boundedCount:] {
			if members := &source.clusters[index]; members.hasOnlyVisibleRows(generation) {
				selected.addSpan(members.rows)
			} else if members.mayHaveVisibleRow(generation) {
				for i := source.firstGroups[index]; i < source.firstGroups[index+1]; i++ {
					addIfVisible(&main.groups[i])
				}
			}
		}
	}
	selected.updateRowCount()
}
