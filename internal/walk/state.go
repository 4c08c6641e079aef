package walk

import (
	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

// The bits of HostWalkVertex.flags.
const (
	flagOnPath = 1 << iota
	flagLoaded
	flagExists
	flagVisited
	flagHasMore
)

func encodeFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// appendHostResult appends the fields of the HostWalkResult that holds the state of the walk.
func (w *Walker) appendHostResult(destination []byte) []byte {
	destination = appendUnlessEmpty(destination, storewire.WalkResultPage, w.Page)
	destination = appendUnlessEmpty(destination, storewire.WalkResultNextCursor, w.NextCursor)
	destination = wire.AppendVarint(destination, storewire.WalkResultHasAppliedFilters, encodeFlag(w.query.Filters != nil, 1))
	for index := range w.collected {
		destination = wire.AppendBytes(destination, storewire.WalkResultCollected, w.collected[index].encoded)
	}
	if len(w.path) == 0 {
		return wire.AppendVarint(destination, storewire.WalkResultIsFinished, 1)
	}
	destination, start := wire.BeginField(destination, storewire.WalkResultProgress)
	destination = wire.AppendVarint(destination, storewire.ProgressStepCount, uint64(w.stepCount))
	destination = wire.AppendVarint(destination, storewire.ProgressSkippedCount, uint64(w.skippedCount))
	destination = wire.AppendVarint(destination, storewire.ProgressFilteredCount, uint64(w.filteredCount))
	destination = wire.AppendVarint(destination, storewire.ProgressIsPageClosed, encodeFlag(!w.isPageOpen, 1))
	destination = appendTree(destination, w.path[0], w.path)
	return wire.EndField(destination, start)
}

// appendTree appends v and its descendants in pre-order. path is empty, or the part of the path that begins with v.
func appendTree(destination []byte, v *vertex, path []*vertex) []byte {
	destination = appendVertex(destination, v, len(path) > 0)
	if len(path) > 1 {
		destination = appendTree(destination, path[1], path[1:])
	}
	for child := v.firstChild; child != nil; child = child.nextSibling {
		destination = appendTree(destination, child, nil)
	}
	return destination
}

func appendVertex(destination []byte, v *vertex, isOnPath bool) []byte {
	flags := encodeFlag(isOnPath, flagOnPath)
	flags |= encodeFlag(v.isLoaded, flagLoaded)
	flags |= encodeFlag(v.exists, flagExists)
	flags |= encodeFlag(v.isVisited, flagVisited)
	flags |= encodeFlag(v.hasMore, flagHasMore)
	destination, start := wire.BeginField(destination, storewire.ProgressVertices)
	destination = wire.AppendVarint(destination, storewire.VertexHop, uint64(v.hop))
	destination = wire.AppendBytes(destination, storewire.VertexID, v.id)
	destination = wire.AppendVarint(destination, storewire.VertexFlags, flags)
	destination = appendUnlessEmpty(destination, storewire.VertexEdge, v.edge)
	destination = wire.AppendVarint(destination, storewire.VertexEdgeGeneration, v.edgeGeneration)
	destination = appendUnlessEmpty(destination, storewire.VertexNode, v.node)
	destination = wire.AppendVarint(destination, storewire.VertexNodeGeneration, v.nodeGeneration)
	destination = appendUnlessEmpty(destination, storewire.VertexLastFetchedID, v.lastFetchedID)
	destination = appendUnlessEmpty(destination, storewire.VertexLastVisitedID, v.lastVisitedID)
	destination = appendUnlessEmpty(destination, storewire.VertexScannedThroughID, v.scannedThroughID)
	destination = wire.AppendVarint(destination, storewire.VertexFetchedCount, uint64(v.fetchedCount))
	destination = wire.AppendVarint(destination, storewire.VertexRequiredBytes, uint64(v.requiredBytes))
	return wire.EndField(destination, start)
}

// AddHostResult continues the started walk from the fields of a HostWalkResult, and reports whether those are a possible
// answer to AppendHostRequest. If they are not, or hold the host's error, the walk stays at its beginning. Errors of the
// walk itself come from Advance, which the caller calls next.
func (w *Walker) AddHostResult(result []byte) (hostError *apierror.Error, isValid bool) {
	hostError, isValid = w.decodeHostResult(result)
	if hostError != nil || !isValid {
		roundBytes := w.roundBytes
		w.Start(w.query, w.pool)
		w.roundBytes = roundBytes
	}
	return hostError, isValid
}

func (w *Walker) decodeHostResult(result []byte) (hostError *apierror.Error, isValid bool) {
	if len(result) == 0 || w.query.Filters != nil && storewire.HasIgnoredFilters(result) {
		// The host did not start the walk, or does not know filters.
		return nil, true
	}
	w.Release()
	collectedCount := 0
	isFinished := false
	isValid = true
	fields := wire.Reader{Rest: result}
	for isValid && fields.Next() {
		switch fields.Number {
		case storewire.WalkResultPage:
			w.Page = append(w.Page[:0], fields.Bytes...)
		case storewire.WalkResultNextCursor:
			w.NextCursor = append(w.NextCursor[:0], fields.Bytes...)
		case storewire.ResultError:
			return decodeError(fields.Bytes)
		case storewire.WalkResultCollected:
			isValid = collectedCount < len(w.collected) && w.collected[collectedCount].decode(fields.Bytes)
			collectedCount++
		case storewire.WalkResultIsFinished:
			isFinished = fields.Integer != 0
		case storewire.WalkResultProgress:
			isValid = w.decodeProgress(fields.Bytes)
		}
	}
	hasOneState := isFinished == (len(w.path) == 0)
	return nil, isValid && !fields.IsMalformed && hasOneState && collectedCount == len(w.collected)
}

func decodeError(encoded []byte) (hostError *apierror.Error, isValid bool) {
	var message genpinv1.Error
	if err := message.UnmarshalVT(encoded); err != nil {
		return nil, false
	}
	return apierror.FromProto(&message), true
}

func (w *Walker) decodeProgress(encoded []byte) (isValid bool) {
	// ancestors leads from the start node to the previous vertex.
	ancestors := w.fetches[:0]
	fields := wire.Reader{Rest: encoded}
	for fields.Next() {
		switch fields.Number {
		case storewire.ProgressStepCount:
			w.stepCount = storewire.ConvertCount(fields.Integer)
		case storewire.ProgressSkippedCount:
			w.skippedCount = storewire.ConvertCount(fields.Integer)
		case storewire.ProgressFilteredCount:
			w.filteredCount = storewire.ConvertCount(fields.Integer)
		case storewire.ProgressIsPageClosed:
			if fields.Integer != 0 {
				w.closePage()
			}
		case storewire.ProgressVertices:
			v := w.pool.getVertex(0)
			isOnPath, isWellFormed := v.decode(fields.Bytes)
			if !isWellFormed || !w.attachVertex(v, isOnPath, ancestors) {
				return false
			}
			ancestors = append(ancestors[:v.hop], v)
			w.largestBytes = max(w.largestBytes, len(v.node), len(v.edge))
		}
	}
	w.fetches = ancestors[:0]
	w.lookupLimit = minLookupsPerRound * lookupGrowthFactor
	return !fields.IsMalformed && w.stepCount <= w.query.PageSize
}

// attachVertex adds v to the path or to its parent's list, and reports whether it fits there.
func (w *Walker) attachVertex(v *vertex, isOnPath bool, ancestors []*vertex) bool {
	if v.hop > len(ancestors) || v.hop > len(w.query.EdgeTypes) {
		return false
	}
	if isOnPath {
		// The path comes first, from its beginning.
		isNext := v.hop == len(w.path) && (v.hop == 0 || ancestors[len(ancestors)-1] == w.path[v.hop-1])
		if isNext {
			w.path = append(w.path, v)
		}
		return isNext
	}
	if v.hop == 0 {
		return false
	}
	ancestors[v.hop-1].addChild(v)
	return true
}

func (v *vertex) decode(encoded []byte) (isOnPath, isWellFormed bool) {
	var flags uint64
	fields := wire.Reader{Rest: encoded}
	for fields.Next() {
		switch fields.Number {
		case storewire.VertexHop:
			v.hop = storewire.ConvertCount(fields.Integer)
		case storewire.VertexID:
			v.id = append(v.id[:0], fields.Bytes...)
		case storewire.VertexFlags:
			flags = fields.Integer
		case storewire.VertexEdge:
			v.edge = append(v.edge[:0], fields.Bytes...)
		case storewire.VertexEdgeGeneration:
			v.edgeGeneration = fields.Integer
		case storewire.VertexNode:
			v.node = append(v.node[:0], fields.Bytes...)
		case storewire.VertexNodeGeneration:
			v.nodeGeneration = fields.Integer
		case storewire.VertexLastFetchedID:
			v.lastFetchedID = append(v.lastFetchedID[:0], fields.Bytes...)
		case storewire.VertexLastVisitedID:
			v.lastVisitedID = append(v.lastVisitedID[:0], fields.Bytes...)
		case storewire.VertexScannedThroughID:
			v.scannedThroughID = append(v.scannedThroughID[:0], fields.Bytes...)
		case storewire.VertexFetchedCount:
			v.fetchedCount = storewire.ConvertCount(fields.Integer)
		case storewire.VertexRequiredBytes:
			v.requiredBytes = storewire.ConvertCount(fields.Integer)
		}
	}
	v.isLoaded = flags&flagLoaded != 0
	v.exists = flags&flagExists != 0
	v.isVisited = flags&flagVisited != 0
	v.hasMore = flags&flagHasMore != 0
	return flags&flagOnPath != 0, !fields.IsMalformed
}
