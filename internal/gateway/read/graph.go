package read

import (
	"cmp"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/walk"
)

const (
	// hostWalkIndex is the index of the query that runs a walk in the graph host.
	hostWalkIndex = -1
	// A round of a walk may take this fraction of Workspace.MaxWorkBytes, up to maxRoundBytes.
	roundShareDivisor = 4
	maxRoundBytes     = 1 << 20
	// minPagePartBytes is the size from which a page continues in a new part.
	minPagePartBytes = 512 << 10
)

// getCollectingPart returns the walk that feeds the filters. A first page's own walk can, but a later page starts in
// the middle.
func (r *Read) getCollectingPart() part {
	if r.cursor != nil {
		return filterPart
	}
	return pagePart
}

func (r *Read) getWalker(p part) *walk.Walker {
	if p == filterPart {
		return r.filterWalker
	}
	return &r.walker
}

func (r *Read) startWalks() *apierror.Error {
	startID := r.getStartID()
	if r.walkQuery.StartKey != nil && r.walkQuery.PageToken != "" {
		if err := r.decodeCursor(startID); err != nil {
			return err
		}
	}
	query := walk.Query{StartID: startID, EdgeTypes: r.storedEdgeTypes, Filters: r.walkFilters, Collectors: r.collectors}
	if len(r.collectors) > 0 && r.getCollectingPart() == filterPart {
		r.filterWalker = new(walk.Walker)
		if err := r.startWalk(filterPart, query); err != nil {
			return err
		}
		query.Collectors = nil
	}
	query.PageSize = int(r.walkQuery.PageSize)
	query.Cursor = r.cursor
	return r.startWalk(pagePart, query)
}

func (r *Read) startWalk(p part, query walk.Query) *apierror.Error {
	workspace := r.workspace
	walker := r.getWalker(p)
	walker.Start(query, &workspace.vertices)
	walker.SetRoundBytes(min(workspace.MaxWorkBytes/roundShareDivisor, maxRoundBytes))
	startID := getBytes(query.StartID)
	// The store protocol has no reverse hop, so an adapter needs no change for one.
	fitsHostWalk := query.Filters.FitsHostWalk() && !query.CollectsIDs() && !r.hasReverseHops() && query.StartID != absentNodeID
	if !fitsHostWalk || !r.stores.CanRunWalk(startID) {
		return r.advanceWalk(p)
	}
	workspace.message = walker.AppendHostRequest(workspace.message[:0], r.Generation)
	r.pendingCounts[p]++
	r.stores.AddWalk(Query{part: p, index: hostWalkIndex}, startID, workspace.message)
	return nil
}

func (r *Read) addHostWalk(p part, result []byte) *apierror.Error {
	if !r.hasFormat5 {
		r.getWalker(p).UseFormat4Times()
	}
	// A result with an error never gets here.
	if hostError, isValid := r.getWalker(p).AddHostResult(result); hostError != nil || !isValid {
		return ErrProtocol
	}
	return r.advanceWalk(p)
}

func (r *Read) addWalkLookup(query Query, result *storewire.LookupResult) *apierror.Error {
	if !r.hasFormat5 {
		r.getWalker(query.part).UseFormat4Times()
	}
	walker := r.getWalker(query.part)
	walker.RemainingWork = r.getRemainingWork()
	isPossible := walker.AddResult(int(query.index), result)
	if err := r.setRemainingWork(walker.RemainingWork); err != nil {
		return err
	}
	if !isPossible {
		return ErrProtocol
	}
	if r.pendingCounts[query.part] > 0 {
		return nil
	}
	r.stores.EndRound(Query{part: query.part})
	if r.trySuspend(query.part) {
		return nil
	}
	return r.advanceWalk(query.part)
}

// advanceWalk requests the walk's next round, or at its end starts the queries that wait for it.
func (r *Read) advanceWalk(p part) *apierror.Error {
	walker := r.getWalker(p)
	walker.RemainingWork = r.getRemainingWork()
	lookupCount, err := walker.Advance()
	if err = cmp.Or(r.setRemainingWork(walker.RemainingWork), err); err != nil {
		return err
	}
	if lookupCount == 0 {
		return r.finishWalk(p)
	}
	if len(walker.Page) >= minPagePartBytes {
		r.pageParts = append(r.pageParts, walker.TakePage())
	}
	roundBytes := walker.GetRoundBytes()
	if roundBytes > r.workspace.MaxWorkBytes/2 {
		// Only large values take a round so far above its share. The walk ends before it has fetched one.
		return ErrOversized
	}
	if err := r.checkWork(roundBytes); err != nil {
		return err
	}
	r.pendingCounts[p] = int32(lookupCount)
	if query := (Query{part: p}); r.stores.TryStartRound(query, walker.EstimateRoundRows()) {
		r.StartRound(query)
	}
	return nil
}

// StartRound adds the lookups of the planned round of the walk of query.
func (r *Read) StartRound(query Query) {
	walker := r.getWalker(query.part)
	for index := range r.pendingCounts[query.part] {
		walker.GetLookup(int(index), &r.workspace.walkLookup)
		r.stores.AddLookup(Query{part: query.part, index: index}, genpinv1.Store_STORE_GRAPH, &r.workspace.walkLookup)
	}
}

func (r *Read) finishWalk(p part) *apierror.Error {
	if err := r.checkResponseSize(); err != nil || len(r.collectors) == 0 || p != r.getCollectingPart() {
		return err
	}
	if hasWalkReference(r.featureQuery.Entities) {
		if err := r.startFeatures(); err != nil {
			return err
		}
	}
	if !r.hasDocuments || r.hasEmptyFilter() {
		return nil
	}
	labelBytes := r.countPredicateBytes(r.getWalker(p))
	for _, filter := range r.documentQuery.Filters {
		if filter.FromWalk == nil {
			continue
		}
		values := r.getWalker(p).GetCollected(r.findCollector(filter.FromWalk))
		if values.GetCount() == 0 {
			return nil // no document matches
		}
		labelBytes += values.GetByteCount() + values.GetCount()*(len(filter.Name)+1)
	}
	if err := checkLabelBytes(labelBytes); err != nil {
		return err
	}
	if err := r.chargeWork(labelBytes); err != nil {
		return err
	}
	return r.startDocuments()
}
