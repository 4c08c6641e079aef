package vector

import (
	"context"
	"math"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/bilmora/genpin/internal/offheap"
	"github.com/bilmora/genpin/internal/vector/kernel"
)

// Below minCodeBytesPerAnchor, scanning all codes of a segment is cheaper than pruning them.
const minCodeBytesPerAnchor = 128

// sortedSegment is an immutable segment.
//
// Its rows are sorted by cluster, then by residual, and each cluster is cut into groups of up to
// kernel.BlockRows rows. The unclustered rows follow: by creation if a row was live, and otherwise by descending deletion.
type sortedSegment struct {
	segment
	arena offheap.Arena

	anchors *anchorSet
	// assignments and signs are indexed by row. Only merges read them.
	assignments []assignment
	signs       []byte
	// clusterCount is the anchor count, or 0 if all rows are laid out as unclustered.
	clusterCount int
	// firstGroups is indexed by cluster, and firstRows by group. Both also hold the end of the last.
	firstGroups, firstRows []uint32
	pruning                pruningTables

	// byRecord is built once, by getRecordAttributes.
	byRecordOnce sync.Once
	byRecord     recordAttributes
}

func (s *sortedSegment) getLayout() layout { return layout{s.anchors, s.basis} }

// hasLiveRows refers to the time of the build.
func (s *sortedSegment) hasLiveRows() bool { return s.maxDeleted == notDeleted }

func (s *sortedSegment) countGroups() int { return len(s.firstRows) - 1 }

func (s *sortedSegment) getGroupRows(group uint32) span {
	return span{s.firstRows[group], s.firstRows[group+1]}
}

func (s *sortedSegment) getClusterRows(cluster uint32) span {
	return span{s.firstRows[s.firstGroups[cluster]], s.firstRows[s.firstGroups[cluster+1]]}
}

// findUnclusteredRows returns the unclustered rows that their order does not exclude at generation.
func (s *sortedSegment) findUnclusteredRows(generation uint64) span {
	start, encoded := s.firstRows[s.countGroups()], s.encodeGeneration(generation)
	rows := s.rows[start:]
	return span{start, start + uint32(sort.Search(len(rows), func(i int) bool {
		if s.hasLiveRows() {
			return encoded < rows[i].created
		}
		return encoded > rows[i].deleted
	}))}
}

// mergeRow is a row on its way to a new segment.
type mergeRow struct {
	created, deleted uint64
	assignment
	record RecordID
	// source indexes mergeInput.segments, sourceRow that segment, and signIndex mergeInput.signs.
	source, sourceRow, signIndex uint32
}

// mergeInput holds the rows of some segments that have not expired.
type mergeInput struct {
	workers
	scratch        offheap.Arena
	baseGeneration uint64
	segments       []*segment
	// The first assignedCount rows come from sorted segments, and have assignments and signs.
	rows          []mergeRow
	assignedCount int
	signs         []byte
	signBytes     int
}

func (m *mergeInput) getSigns(row *mergeRow) []byte {
	return m.signs[int(row.signIndex)*m.signBytes:][:m.signBytes]
}

// collectRows fills m from segments with one anchor set, and from tails. It appends the records of the other rows to dropped.
func (m *mergeInput) collectRows(x *Index, sorted []*sortedSegment, tails []*segment, dropped *[]RecordID) error {
	m.segments, m.signBytes = listSegments(sorted, tails), x.signBytes
	rowCount := 0
	for _, source := range m.segments {
		rowCount += int(source.rowCount.Load())
	}
	m.workers = workers{x, rowCount}
	offheap.Plan(&m.scratch, &m.rows, rowCount)
	offheap.Plan(&m.scratch, &m.signs, rowCount*m.signBytes)
	if err := m.scratch.Commit(); err != nil {
		return err
	}
	m.rows = m.rows[:0]
	for sourceIndex, source := range m.segments {
		summaries := source.rows[:source.rowCount.Load()]
		for sourceRow, summary := range summaries {
			const lookahead = 16
			kernel.Prefetch(unsafe.Pointer(x.records.getHeader(summaries[min(sourceRow+lookahead, len(summaries)-1)].record)), 1)
			header := x.records.getHeader(summary.record)
			row := mergeRow{
				created: header.created, deleted: header.deleted.Load(), record: summary.record,
				source: uint32(sourceIndex), sourceRow: uint32(sourceRow), signIndex: uint32(len(m.rows)),
			}
			if row.deleted == expired {
				*dropped = append(*dropped, row.record)
				continue
			}
			if sourceIndex < len(sorted) {
				if from := sorted[sourceIndex]; from.anchors.count() > 0 {
					row.assignment = from.assignments[sourceRow]
					copy(m.getSigns(&row), from.signs[sourceRow*m.signBytes:])
				}
				m.assignedCount++
			}
			m.rows = append(m.rows, row)
		}
	}
	return nil
}

func listSegments(sorted []*sortedSegment, tails []*segment) []*segment {
	segments := make([]*segment, 0, len(sorted)+len(tails))
	for _, member := range sorted {
		segments = append(segments, &member.segment)
	}
	return append(segments, tails...)
}

// buildSegment returns a segment of the rows of m that isMember accepts, which are assigned to target.
func (m *mergeInput) buildSegment(ctx context.Context, target layout, isMember func(*mergeRow) bool) (*sortedSegment, error) {
	anchors := target.anchors
	s := &sortedSegment{anchors: anchors, arena: offheap.Arena{Pool: m.scratch.Pool}}
	s.baseGeneration = m.baseGeneration
	s.basis = target.basis
	order, firstGroups, firstRows := s.arrangeRows(m.rows, isMember)
	rowCount, assignedCount := len(order), len(order)*min(anchors.count(), 1)
	s.arena.Directory = m.index.records.chooseDirectory(rowCount)
	// One mapping lets the small tables share huge pages.
	offheap.Plan(&s.arena, &s.firstGroups, len(firstGroups))
	offheap.Plan(&s.arena, &s.firstRows, len(firstRows))
	s.planPruningTables(len(firstRows) - 1)
	offheap.Plan(&s.arena, &s.rows, rowCount)
	offheap.Plan(&s.arena, &s.scales, rowCount+kernel.BlockRows)
	offheap.Plan(&s.arena, &s.codes, (rowCount+kernel.BlockRows)*anchors.stride)
	if s.basis != nil {
		s.tiles.StepCount = s.basis.countSteps()
		offheap.Plan(&s.arena, &s.tiles.Data, kernel.RoundUp(rowCount, kernel.TileRows)/kernel.TileRows*s.tiles.CountTileBytes())
	}
	offheap.Plan(&s.arena, &s.assignments, assignedCount)
	offheap.Plan(&s.arena, &s.signs, assignedCount*m.signBytes)
	err := s.arena.Commit()
	if err == nil {
		copy(s.firstGroups, firstGroups)
		copy(s.firstRows, firstRows)
		err = m.encodeRows(ctx, &s.segment, s.copyRows(m, order))
	}
	if err == nil {
		err = s.buildPruningTables(ctx, m.workers)
	}
	if err != nil {
		s.arena.Release()
		return nil, err
	}
	if s.basis != nil {
		s.tileSummary = summarizeTiles(s.tiles, rowCount)
	}
	return s, nil
}

// arrangeRows sets the lifetime and clusterCount of s. The low half of an element of order indexes rows.
func (s *sortedSegment) arrangeRows(rows []mergeRow, isMember func(*mergeRow) bool) (order []uint64, firstGroups, firstRows []uint32) {
	ends := make([]uint32, s.anchors.count()+2)
	minCreated := uint64(notDeleted)
	for i := range rows {
		if row := &rows[i]; isMember(row) {
			ends[row.cluster+1]++
			minCreated = min(minCreated, row.created)
			s.maxDeleted = max(s.maxDeleted, row.deleted)
		}
	}
	s.minCreated.Store(minCreated)
	for cluster := 1; cluster < len(ends); cluster++ {
		ends[cluster] += ends[cluster-1]
	}
	order = make([]uint64, ends[len(ends)-1])
	if len(order)*s.anchors.stride >= s.anchors.count()*minCodeBytesPerAnchor {
		s.clusterCount = s.anchors.count()
	}
	for i := range rows {
		row := &rows[i]
		if !isMember(row) {
			continue
		}
		key, cluster := math.Float32bits(row.residual), min(row.cluster, uint32(s.clusterCount))
		if isUnclustered := int(cluster) == s.clusterCount; isUnclustered && s.hasLiveRows() {
			key = s.encodeGeneration(row.created)
		} else if isUnclustered {
			key = ^s.encodeGeneration(row.deleted)
		}
		order[ends[cluster]] = uint64(key)<<32 | uint64(i)
		ends[cluster]++
	}
	var start uint32
	for _, end := range ends[:s.clusterCount] {
		slices.Sort(order[start:end])
		firstGroups = append(firstGroups, uint32(len(firstRows)))
		for ; start < end; start = min(start+kernel.BlockRows, end) {
			firstRows = append(firstRows, start)
		}
	}
	slices.Sort(order[start:])
	return order, append(firstGroups, uint32(len(firstRows))), append(firstRows, start)
}

// copyRows fills the segment with rows of input in the given order. It returns the rows that come from another basis, whose codes it leaves zero.
func (s *sortedSegment) copyRows(input *mergeInput, order []uint64) (unencodedRows []uint32) {
	stride := s.anchors.stride
	// successors[source][row] is the new row plus 1, or 0 for a row that is not copied.
	successors := make([][]uint32, len(input.segments))
	for i, entry := range order {
		const lookahead = 16
		upcoming := &input.rows[uint32(order[min(i+lookahead, len(order)-1)])]
		kernel.Prefetch(unsafe.Pointer(&input.segments[upcoming.source].codes[int(upcoming.sourceRow)*stride]), min(stride, maxPrefetchBytes))
		row := &input.rows[uint32(entry)]
		source := input.segments[row.source]
		s.rows[i] = rowSummary{row.record, s.encodeGeneration(row.created), s.encodeGeneration(row.deleted)}
		if source.basis == s.basis {
			s.copyCodes(i, source, int(row.sourceRow))
		} else {
			unencodedRows = append(unencodedRows, uint32(i))
		}
		if s.anchors.count() > 0 {
			s.assignments[i] = row.assignment
			copy(s.signs[i*input.signBytes:], input.getSigns(row))
		}
		if successors[row.source] == nil {
			successors[row.source] = make([]uint32, len(source.rows))
		}
		successors[row.source][row.sourceRow] = uint32(i) + 1
	}
	s.rowCount.Store(uint32(len(order)))

	s.rowCapacity = len(order)
	s.postings = map[string]*posting{}
	for i, source := range input.segments {
		if successors[i] == nil {
			continue
		}
		for label, list := range source.postings {
			merged := s.postings[label]
			list.visitRows(func(row uint32) {
				if successor := successors[i][row]; successor > 0 {
					if merged == nil {
						merged = &posting{}
						s.postings[label] = merged
					}
					merged.add(successor-1, len(order))
				}
			})
		}
	}
	s.mergeColumns(input.segments, successors)
	return unencodedRows
}

func (s *sortedSegment) copyCodes(row int, source *segment, sourceRow int) {
	stride := s.anchors.stride
	copy(s.codes[row*stride:][:stride], source.codes[sourceRow*stride:])
	s.scales[row] = source.scales[sourceRow]
	if s.basis != nil {
		s.radiusRatio = max(s.radiusRatio, source.radiusRatio)
		s.tiles.CopyRow(row, source.tiles, sourceRow)
	}
}
