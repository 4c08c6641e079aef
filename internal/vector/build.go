package vector

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/bilmora/genpin/internal/offheap"
	"github.com/bilmora/genpin/internal/vector/kernel"
)

// mainSegment is an immutable segment. Its rows are sorted by region, then by
// cluster, and each cluster is cut into groups of up to kernel.BlockRows rows.
type mainSegment struct {
	segment
	arena offheap.Arena
	// readers counts the pinned views that hold this segment.
	readers sync.WaitGroup

	anchors     *anchorSet
	assignments []assignment
	groups      []group
	// regions holds the rows that were live, and those that were deleted, when the segment was built.
	regions [2]region
	pruning pruningTables
}

// region has one cluster per anchor, followed by one for the rows that are near no anchor.
type region struct {
	lifetime
	clusters []cluster
	// firstGroups has the first group of each cluster, and the end of the last.
	firstGroups []uint32
}

func (r *region) getGroups(cluster int) span {
	return span{r.firstGroups[cluster], r.firstGroups[cluster+1]}
}

type cluster struct {
	lifetime
	rows span
}

type group struct {
	minCreated, maxDeleted uint64
	rows                   span
}

func (g *group) mayHaveVisibleRow(generation uint64) bool {
	return g.minCreated <= generation && generation < g.maxDeleted
}

// mergeRow is a row on its way to a new main segment.
type mergeRow struct {
	created, deleted uint64
	assignment
	slot Slot
	// source indexes view.listSegments, and sourceRow that segment.
	source, sourceRow uint32
}

func (v view) listSegments() []*segment { return append([]*segment{&v.main.segment}, v.tails...) }

// buildMainSegment returns a segment with the rows of sources that are visible
// at or above floor, and the slots of the other rows.
func (x *Index) buildMainSegment(ctx context.Context, sources view, floor uint64) (*mainSegment, []Slot, error) {
	segments := sources.listSegments()
	rowCount := 0
	for _, source := range segments {
		rowCount += int(source.rowCount.Load())
	}
	var scratch offheap.Arena
	defer scratch.Release()
	rows, err := offheap.Allocate[mergeRow](&scratch, rowCount)
	if err != nil {
		return nil, nil, err
	}
	rows = rows[:0]
	var dropped []Slot
	// The first assignedCount rows come from the main segment and keep their assignments.
	assignedCount := 0
	for sourceIndex, source := range segments {
		for sourceRow, slot := range source.slots[:source.rowCount.Load()] {
			header := x.slots.getHeader(slot)
			row := mergeRow{created: header.created, deleted: header.deleted.Load(), slot: slot, source: uint32(sourceIndex), sourceRow: uint32(sourceRow)}
			if row.deleted <= max(floor, row.created) {
				dropped = append(dropped, slot)
				continue
			}
			if sourceIndex == 0 {
				row.assignment = sources.main.assignments[sourceRow]
				assignedCount++
			}
			rows = append(rows, row)
		}
	}

	merged := &mainSegment{}
	if merged.anchors, err = x.assignRows(ctx, sources, rows, assignedCount); err != nil {
		return nil, nil, err
	}
	order := merged.arrangeRows(rows)
	if err = merged.copyRows(segments, rows, order); err == nil {
		err = merged.buildPruningTables(ctx)
	}
	if err != nil {
		merged.arena.Release()
		return nil, nil, err
	}
	return merged, dropped, nil
}

// sortEntry orders the row at index within its cluster.
type sortEntry struct {
	key   uint64
	index uint32
}

// arrangeRows sets the regions and groups, and returns the rows in their new order.
//
// Within a cluster, neighbors are made similar in what lets a search skip their
// group: deleted rows by deletion, other clustered rows by residual, the rest by creation.
func (m *mainSegment) arrangeRows(rows []mergeRow) []sortEntry {
	clusterCount := m.anchors.count() + 1
	classify := func(row *mergeRow) (bucket int, key uint64) {
		switch {
		case row.deleted != notDeleted:
			return clusterCount + int(row.cluster), ^row.deleted
		case int(row.cluster) < m.anchors.count():
			return int(row.cluster), uint64(math.Float32bits(row.residual))
		default:
			return int(row.cluster), row.created
		}
	}
	ends := make([]uint32, len(m.regions)*clusterCount+1)
	for i := range rows {
		bucket, _ := classify(&rows[i])
		ends[bucket+1]++
	}
	for bucket := 1; bucket < len(ends); bucket++ {
		ends[bucket] += ends[bucket-1]
	}
	order := make([]sortEntry, len(rows))
	for i := range rows {
		bucket, key := classify(&rows[i])
		order[ends[bucket]] = sortEntry{key, uint32(i)}
		ends[bucket]++
	}

	var start uint32
	for regionIndex := range m.regions {
		target := region{lifetime: emptyLifetime, firstGroups: []uint32{uint32(len(m.groups))}}
		for _, end := range ends[regionIndex*clusterCount:][:clusterCount] {
			slices.SortFunc(order[start:end], func(a, b sortEntry) int { return cmp.Compare(a.key, b.key) })
			built := cluster{lifetime: emptyLifetime, rows: span{start, end}}
			for ; start < end; start = min(start+kernel.BlockRows, end) {
				members := group{minCreated: notDeleted, rows: span{start, min(start+kernel.BlockRows, end)}}
				for _, entry := range order[start:members.rows.end] {
					row := &rows[entry.index]
					members.minCreated, members.maxDeleted = min(members.minCreated, row.created), max(members.maxDeleted, row.deleted)
					built.include(row.created, row.deleted)
					target.include(row.created, row.deleted)
				}
				m.groups = append(m.groups, members)
			}
			target.firstGroups = append(target.firstGroups, uint32(len(m.groups)))
			target.clusters = append(target.clusters, built)
		}
		m.regions[regionIndex] = target
	}
	return order
}

// copyRows fills the segment with rows in the given order.
func (m *mainSegment) copyRows(sources []*segment, rows []mergeRow, order []sortEntry) error {
	stride := m.anchors.stride
	var errs [4]error
	m.codes, errs[0] = offheap.Allocate[byte](&m.arena, (len(rows)+kernel.BlockRows)*stride)
	m.scales, errs[1] = offheap.Allocate[kernel.RowScale](&m.arena, len(rows)+kernel.BlockRows)
	m.slots, errs[2] = offheap.Allocate[Slot](&m.arena, len(rows))
	m.assignments, errs[3] = offheap.Allocate[assignment](&m.arena, len(rows))
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	// successors[source][row] is the new row plus 1, or 0 for a dropped row.
	successors := make([][]uint32, len(sources))
	for i, source := range sources {
		successors[i] = make([]uint32, len(source.slots))
	}
	for i, entry := range order {
		row := &rows[entry.index]
		source := sources[row.source]
		copy(m.codes[i*stride:][:stride], source.codes[int(row.sourceRow)*stride:])
		m.scales[i], m.slots[i], m.assignments[i] = source.scales[row.sourceRow], row.slot, row.assignment
		successors[row.source][row.sourceRow] = uint32(i) + 1
	}
	m.rowCount.Store(uint32(len(rows)))

	m.postings = make(map[string]*posting, len(sources[0].postings))
	for i, source := range sources {
		for label, list := range source.postings {
			merged := m.postings[label]
			list.visitRows(func(row uint32) {
				if successor := successors[i][row]; successor > 0 {
					if merged == nil {
						merged = &posting{}
						m.postings[label] = merged
					}
					merged.add(successor-1, len(rows))
				}
			})
		}
	}
	return nil
}
