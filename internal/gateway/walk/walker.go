// Package walk is the state machine of one graph walk. It asks for lookups in rounds and does no I/O.
//
// Invariants:
//   - Steps are produced in depth-first pre-order, and only for edges whose nodes both exist.
//   - A page and its cursor depend only on the query and the graph, never on how lookups were grouped or cut short.
//   - A round has at most maxLookupsPerRound lookups, and looks at most maxHorizon edges ahead, so memory
//     does not grow with the fan-out.
package walk

import (
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wire"
)

// Query describes a walk. The Walker retains its slices.
type Query struct {
	StartID   string
	EdgeTypes []string
	// PageSize is 0 if the walk only feeds Collectors.
	PageSize int
	// Cursor comes from DecodeCursor, and is nil for the first page.
	Cursor [][]byte
	// Collectors receive every node of the walk. They exclude Cursor.
	Collectors []Collector
}

// vertex is one occurrence of a node in the walk's tree.
type vertex struct {
	id, edge, node                 []byte
	edgeGeneration, nodeGeneration uint64
	hop                            int
	// isLoaded is set once node, exists and the first children are known.
	isLoaded, exists, isVisited bool
	// hasMore means that children follow lastFetchedID.
	hasMore                      bool
	lastFetchedID, lastVisitedID []byte
	fetchedCount                 int
	// The fetched children that are not on the path yet form a list.
	firstChild, lastChild, nextSibling *vertex
}

// Walker runs one walk at a time. The zero value is ready for Start.
type Walker struct {
	// Page is the encoded genpinv1.Walk without its page token. Like NextCursor it is complete once Advance returns no lookups.
	Page []byte
	// NextCursor is the payload of the next page's token, or empty.
	NextCursor []byte

	query Query
	pool  *Pool
	// path leads from the start node to the vertex at which the traversal waits.
	path []*vertex
	// depth is the last hop that is still needed, and collectorDepth the last that a Collector needs, or -1.
	depth, collectorDepth                  int
	isPageOpen                             bool
	stepCount, skippedCount, filteredCount int
	planner
}

// Start begins a walk. Its vertices come from pool.
func (w *Walker) Start(query Query, pool *Pool) {
	w.Release()
	*w = Walker{
		Page: w.Page[:0], NextCursor: w.NextCursor[:0], query: query, pool: pool, path: w.path,
		depth: len(query.EdgeTypes), collectorDepth: -1, isPageOpen: true,
		planner: planner{fetches: w.fetches[:0], lookupLimit: minLookupsPerRound},
	}
	for i := range query.Collectors {
		query.Collectors[i].reset()
		w.collectorDepth = max(w.collectorDepth, query.Collectors[i].Hop)
	}
	if query.PageSize == 0 {
		w.closePage()
	}
	parent := pool.getVertex(0)
	parent.id = append(parent.id, query.StartID...)
	w.path = append(w.path, parent)
	for i, id := range query.Cursor {
		parent.isVisited = true
		parent.lastFetchedID, parent.lastVisitedID = append(parent.lastFetchedID, id...), append(parent.lastVisitedID, id...)
		if i < len(query.Cursor)-1 {
			parent = pool.getVertex(i + 1)
			parent.id = append(parent.id, id...)
			w.path = append(w.path, parent)
		}
	}
}

// Release returns the walk's vertices to the pool. Page and NextCursor stay valid.
func (w *Walker) Release() {
	for _, v := range w.path {
		w.pool.putTree(v)
	}
	clear(w.path)
	w.path = w.path[:0]
}

// Advance continues the traversal and returns the number of lookups that it needs next, or 0 at the end.
// The caller passes the result of each to AddResult before it calls Advance again.
func (w *Walker) Advance() (lookupCount int, err *apierror.Error) {
	for len(w.path) > 0 && w.depth >= 0 {
		v := w.path[len(w.path)-1]
		if v.hop <= w.depth && !v.isLoaded {
			return w.planRound(), nil
		}
		if v.hop <= w.depth && !v.isVisited {
			if err := w.visitVertex(v); err != nil {
				return 0, err
			}
		}
		if v.exists && v.hop < w.depth {
			if child := v.firstChild; child != nil {
				v.firstChild = child.nextSibling
				w.path = append(w.path, child)
				continue
			}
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
		isFull := w.stepCount == w.query.PageSize || w.stepCount > 0 && len(w.Page) >= limits.MaxPageBytes
		switch {
		case v.exists && isFull, w.skippedCount == limits.MaxHiddenEdgesPerPage:
			w.NextCursor = w.appendCursor(w.NextCursor)
			w.closePage()
		case v.exists:
			w.stepCount++
			w.appendStep(v)
		default:
			w.skippedCount++
		}
	}
	if !v.exists || v.hop > w.collectorDepth {
		return nil
	}
	if w.filteredCount += min(v.hop, 1); w.filteredCount > limits.MaxFilterWalkSteps {
		return apierror.NewLimitExceeded("walk", w.filteredCount, limits.MaxFilterWalkSteps, "or more steps for a from_walk filter")
	}
	for i := range w.query.Collectors {
		if collector := &w.query.Collectors[i]; collector.Hop == v.hop {
			if err := collector.addNode(v.node); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *Walker) closePage() { w.isPageOpen, w.depth = false, w.collectorDepth }

// appendStep appends the WalkStep that ends at v to the page.
func (w *Walker) appendStep(v *vertex) {
	page, start := wire.BeginField(w.Page, 2)
	page = wire.AppendBytes(wire.AppendVarint(page, 1, uint64(v.hop)), 2, w.path[v.hop-1].id)
	if len(v.edge) > 0 {
		page = wire.AppendBytes(page, 3, v.edge)
	}
	w.Page = wire.EndField(appendNode(wire.AppendVarint(page, 4, v.edgeGeneration), 5, v), start)
}

// appendNode appends v as a Node field. The stored value already is a Node with type and properties.
func appendNode(destination []byte, number byte, v *vertex) []byte {
	destination, start := wire.BeginField(destination, number)
	destination = wire.AppendVarint(wire.AppendBytes(destination, 1, v.id), 2, v.nodeGeneration)
	return wire.EndField(append(destination, v.node...), start)
}
