package executor

import (
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/walk"
	"github.com/bilmora/genpin/internal/wire"
)

// getCollectingKind returns the kind of the walk that feeds the filters. A first page's own walk can, but a
// later page starts in the middle.
func (r *Read) getCollectingKind() queryKind {
	if r.cursor != nil {
		return filterWalkQuery
	}
	return walkQuery
}

func (r *Read) getWalker(kind queryKind) *walk.Walker {
	if kind == filterWalkQuery {
		return &r.filterWalker
	}
	return &r.walker
}

func (e *Executor) startWalks(read *Read) {
	query := walk.Query{StartID: read.walkQuery.StartNodeId, EdgeTypes: read.walkQuery.EdgeTypes, Collectors: read.collectors}
	if len(read.collectors) > 0 && read.getCollectingKind() == filterWalkQuery {
		e.startWalk(read, filterWalkQuery, query)
		query.Collectors = nil
	}
	query.PageSize, query.Cursor = int(read.walkQuery.PageSize), read.cursor
	e.startWalk(read, walkQuery, query)
}

func (e *Executor) startWalk(read *Read, kind queryKind, query walk.Query) {
	read.getWalker(kind).Start(query, &e.vertices)
	_ = e.advanceWalk(read, kind) // nothing has been read yet, so no limit can be exceeded
}

func (e *Executor) addWalkResult(read *Read, kind queryKind, index int, result *wire.LookupResult) *apierror.Error {
	if !read.getWalker(kind).AddResult(index, result) {
		return errProtocol
	}
	if read.pendingCounts[kind] > 0 {
		return nil
	}
	return e.advanceWalk(read, kind)
}

// advanceWalk requests the walk's next round, or at its end starts the search that waits for it.
func (e *Executor) advanceWalk(read *Read, kind queryKind) *apierror.Error {
	walker := read.getWalker(kind)
	lookupCount, err := walker.Advance()
	if err != nil {
		return err
	}
	for i := range lookupCount {
		walker.GetLookup(i, &e.lookup)
		e.addLookup(graphStore, read, kind, i, &e.lookup)
	}
	if lookupCount > 0 || len(read.collectors) == 0 || kind != read.getCollectingKind() {
		return nil
	}
	labelBytes := 0
	for _, collector := range read.collectors {
		if len(collector.Values) == 0 {
			return nil // no document matches
		}
		labelBytes += collector.ValueBytes + len(collector.Values)*(len(read.documentQuery.Filters[collector.FilterIndex].Name)+1)
	}
	if err := checkLabelBytes(labelBytes); err != nil {
		return err
	}
	e.startSearch(read)
	return nil
}
