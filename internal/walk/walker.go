// Package walk is the state machine of one graph walk. A Walker asks for lookups in rounds and does no I/O. A graph
// host drives it with a Runner as far as it can, and the gateway continues from the state that the host returns.
//
// Invariants:
//   - Steps are produced in depth-first pre-order, and only for edges whose nodes both exist and pass the filters.
//   - The mark of an invalid node or edge fails the page that would hold it, and any collector that passes it. A marked
//     edge does so even if its target is missing, because the invalid value may be that target's id.
//   - A page, its cursor, the collected values and the errors depend only on the query and the graph, never on how
//     lookups were grouped or cut short, or on where the walk moved from a host to a gateway.
//   - A round is bounded in lookups, in bytes and in the invisible versions that it passes, and looks at most
//     maxHorizon edges ahead, so memory and the work of a step do not grow with the data.
package walk

import (
	"math"
	"slices"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

// ErrWorkExceeded is the error of a Walker whose RemainingWork is negative.
var ErrWorkExceeded = apierror.New(apierror.Internal, "the walk exceeds its work limit")

// Query describes a walk. The Walker retains its slices.
type Query struct {
	StartID string
	// EdgeTypes has the result of schema.FormatReverseType for a reverse hop.
	EdgeTypes []string
	// Filters is nil if the walk has none.
	Filters *Filters
	// PageSize is 0 if the walk only feeds Collectors.
	PageSize int
	// Cursor comes from DecodeCursor, and is nil for the first page.
	Cursor [][]byte
	// Collectors receive every node of the walk. They exclude Cursor.
	Collectors []Collector
}

// Walker runs one walk at a time. The zero value is ready for Start.
type Walker struct {
	// Page is the encoded genpinv1.Walk without its page token. Like NextCursor it is complete once Advance returns no lookups.
	Page []byte
	// NextCursor is the position of the next page, or empty.
	NextCursor []byte
	// RemainingWork falls by what the filters and the collectors cost, in about nanoseconds. Start makes it unlimited, and
	// the caller may then set it. Once it is negative, the walk evaluates nothing more, and Advance fails.
	RemainingWork int

	query Query
	pool  *Pool
	// path leads from the start node to the vertex at which the traversal waits. It is empty once the walk has ended.
	path []*vertex
	// depth is the last hop that is still needed.
	depth int
	// collectorDepth is the last hop that a Collector needs, or -1.
	collectorDepth int
	isPageOpen     bool
	stepCount      int
	// takenBytes of the page precede Page.
	takenBytes int
	// skippedCount counts the page's hidden edges, and filteredCount all edges that the collectors passed.
	skippedCount  int
	filteredCount int
	// collected has one element for each Collector.
	collected  []ValueSet
	gaps       gapCache
	rejections rejectionCache
	// startFailure is set if the start node, which every page holds, is invalid.
	startFailure *apierror.Error
	planner
}

// Start begins a walk. Its vertices come from pool.
func (w *Walker) Start(query Query, pool *Pool) {
	w.Release()
	*w = Walker{
		Page:           w.Page[:0],
		NextCursor:     w.NextCursor[:0],
		RemainingWork:  math.MaxInt,
		query:          query,
		pool:           pool,
		path:           w.path,
		depth:          len(query.EdgeTypes),
		collectorDepth: -1,
		isPageOpen:     true,
		collected:      slices.Grow(w.collected[:0], len(query.Collectors))[:len(query.Collectors)],
		planner:        planner{fetches: w.fetches[:0], lookupLimit: minLookupsPerRound, roundBytes: defaultRoundBytes},
	}
	for index := range query.Collectors {
		w.collected[index].reset()
		w.collectorDepth = max(w.collectorDepth, query.Collectors[index].Hop)
	}
	if query.PageSize == 0 {
		w.closePage()
	}
	parent := pool.getVertex(0)
	parent.id = append(parent.id, query.StartID...)
	w.path = append(w.path, parent)
	for index, id := range query.Cursor {
		parent.isVisited = true
		parent.lastFetchedID = append(parent.lastFetchedID, id...)
		parent.lastVisitedID = append(parent.lastVisitedID, id...)
		if index < len(query.Cursor)-1 {
			parent = pool.getVertex(index + 1)
			parent.id = append(parent.id, id...)
			w.path = append(w.path, parent)
		}
	}
}

// TakePage returns Page, which then continues in new memory. A large page is so never copied in order to grow.
func (w *Walker) TakePage() (part []byte) {
	part = w.Page
	w.takenBytes += len(part)
	w.Page = nil
	return part
}

// GetPageSize returns the size of the page in bytes, including the parts that TakePage has returned.
func (w *Walker) GetPageSize() int { return w.takenBytes + len(w.Page) }

// DiscardPage empties the page, and keeps its memory if that is at most maxCapacity bytes.
func (w *Walker) DiscardPage(maxCapacity int) {
	w.Page = wire.Recycle(w.Page, maxCapacity)
	w.takenBytes = 0
}

// GetCollected returns the values of the Collector at index. They are complete when Page is, and valid until Start.
func (w *Walker) GetCollected(index int) *ValueSet { return &w.collected[index] }

// GetRetainedBytes returns the memory that the walk holds. Its cost is proportional to the number of vertices that are
// read ahead, and constant once the walk has ended.
func (w *Walker) GetRetainedBytes() int {
	total := cap(w.Page) + cap(w.NextCursor) + w.gaps.byteCount + w.rejections.byteCount
	for index := range w.collected {
		total += w.collected[index].getRetainedBytes()
	}
	for _, v := range w.path {
		total += v.getRetainedBytes()
	}
	return total
}

// Release returns the walk's vertices to the pool. Page, NextCursor and the collected values stay valid.
func (w *Walker) Release() {
	for _, v := range w.path {
		w.pool.putTree(v)
	}
	clear(w.path)
	w.path = w.path[:0]
	w.gaps = gapCache{}
	w.rejections = rejectionCache{}
}

// Advance continues the traversal and returns the number of lookups that it needs next, or 0 at the end.
// The caller passes the results to AddResult before it calls Advance again. A lookup without a result is planned again.
func (w *Walker) Advance() (lookupCount int, err *apierror.Error) {
	if w.RemainingWork < 0 {
		return 0, ErrWorkExceeded
	}
	if w.startFailure != nil {
		return 0, w.startFailure
	}
	for len(w.path) > 0 && w.depth >= 0 {
		v := w.path[len(w.path)-1]
		// The start node opens the page, also when a cursor resumes below it.
		if !w.path[0].isLoaded || v.hop <= w.depth && !v.isLoaded {
			return w.planRound(), nil
		}
		if v.hop <= w.depth && !v.isVisited {
			if err := w.visitVertex(v); err != nil {
				return 0, err
			}
			v.dropValues()
		}
		if v.exists && v.hop < w.depth {
			if child := v.firstChild; child != nil {
				v.firstChild = child.nextSibling
				w.path = append(w.path, child)
				continue
			}
			w.skipKnownGap(v)
			if v.hasMore {
				return w.planRound(), nil
			}
		}
		w.path = w.path[:len(w.path)-1]
		if v.hop > 0 {
			parent := w.path[v.hop-1]
			parent.lastVisitedID = append(parent.lastVisitedID[:0], v.id...)
		}
		w.pool.putTree(v)
	}
	w.Release()
	return 0, nil
}

// visitVertex adds v, the end of the path, to the page and the collectors.
func (w *Walker) visitVertex(v *vertex) *apierror.Error {
	v.isVisited = true
	if w.isPageOpen && v.hop > 0 {
		isFull := w.stepCount == w.query.PageSize || w.stepCount > 0 && w.GetPageSize() >= limits.MaxPageBytes
		isStep := v.exists || storewire.IsMark(v.edge)
		switch {
		case isStep && isFull, w.skippedCount == limits.MaxHiddenEdgesPerPage:
			w.NextCursor = w.appendCursor(w.NextCursor)
			w.closePage()
		case isStep:
			if err := v.checkMarks(); err != nil {
				return err
			}
			w.stepCount++
			w.Page = appendStep(w.Page, w.path[v.hop-1], v)
		default:
			w.skippedCount++
		}
	}
	if v.hop > w.collectorDepth {
		return nil
	}
	if err := v.checkMarks(); err != nil {
		return err
	}
	if v.hop > 0 {
		w.filteredCount++
	}
	if w.filteredCount > limits.MaxFilterWalkSteps {
		return apierror.NewLimitExceeded("walk", w.filteredCount, limits.MaxFilterWalkSteps, "or more steps and hidden edges for a from_walk filter")
	}
	if !v.exists {
		return nil
	}
	for index := range w.query.Collectors {
		collector := &w.query.Collectors[index]
		if collector.Hop != v.hop {
			continue
		}
		if err := collector.collectNode(v.id, v.node, &w.collected[index], &w.RemainingWork); err != nil {
			return err
		}
	}
	return nil
}

func (w *Walker) closePage() {
	w.isPageOpen = false
	w.depth = w.collectorDepth
}
