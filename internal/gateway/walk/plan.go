package walk

import (
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	// The first round can load a whole cursor. Later rounds grow, once the size of the values is known.
	minLookupsPerRound = 2 * limits.MaxWalkHops
	lookupGrowthFactor = 8
	maxLookupsPerRound = 1024
	maxHorizon         = 2048
	// roundBytes is the size to which the values of one round are held, judging by the largest so far.
	roundBytes = 8 << 20
	// minScanLimit lets a node with few edges finish in one lookup, however many share the round.
	minScanLimit = 4
)

// planner chooses the lookups of a round: those of the next horizon edges in pre-order, as far as the tree is known.
type planner struct {
	fetches                []*vertex
	horizon, lookupLimit   int
	scanLimit, largestSize int
}

func (w *Walker) planRound() (lookupCount int) {
	horizon := min(maxHorizon, max(roundBytes/(w.largestSize+1), minLookupsPerRound))
	if w.collectorDepth < 0 {
		// One step beyond the page shows whether another page exists.
		horizon = min(horizon, w.query.PageSize-w.stepCount+1+w.skippedCount)
	}
	w.fetches, w.horizon = w.fetches[:0], horizon
	for i := len(w.path) - 1; i >= 0; i-- {
		w.planVertex(w.path[i])
	}
	scanCount := 0
	for _, v := range w.fetches {
		if v.hop < w.depth {
			scanCount++
		}
	}
	w.scanLimit = max(min(horizon, 2*horizon/max(scanCount, 1)), minScanLimit)
	w.lookupLimit = min(w.lookupLimit*lookupGrowthFactor, maxLookupsPerRound)
	return len(w.fetches)
}

func (w *Walker) hasRoom() bool { return w.horizon > 0 && len(w.fetches) < w.lookupLimit }

func (w *Walker) planVertex(v *vertex) {
	if !v.isVisited && (v.exists || !v.isLoaded) {
		w.horizon--
	}
	if !v.isLoaded {
		w.fetches = append(w.fetches, v)
		return
	}
	if !v.exists || v.hop >= w.depth {
		return
	}
	for child := v.firstChild; child != nil && w.hasRoom(); child = child.nextSibling {
		w.planVertex(child)
	}
	if v.hasMore && w.hasRoom() {
		w.fetches = append(w.fetches, v)
		w.horizon -= v.fetchedCount // a scan that was cut short is expected to return as much again
	}
}

// GetLookup overwrites lookup with the round's lookup at index. It reuses the memory of ScanPrefix and ScanAfter.
func (w *Walker) GetLookup(index int, lookup *wire.Lookup) {
	v := w.fetches[index]
	*lookup = wire.Lookup{Key: v.id, ScanPrefix: lookup.ScanPrefix[:0], ScanAfter: lookup.ScanAfter[:0]}
	if !v.isLoaded {
		lookup.Subkeys = wire.EmptySubkey
	}
	if v.hop < w.depth {
		lookup.ScanLimit, lookup.ScanPrefix = w.scanLimit, schema.AppendEdgePrefix(lookup.ScanPrefix, w.query.EdgeTypes[v.hop])
		if len(v.lastFetchedID) > 0 {
			lookup.ScanAfter = append(append(lookup.ScanAfter, lookup.ScanPrefix...), v.lastFetchedID...)
		}
	}
}

// AddResult records the result of the round's lookup at index, and reports whether it is a possible answer to that lookup.
func (w *Walker) AddResult(index int, result *wire.LookupResult) bool {
	v, rows := w.fetches[index], result.Rows
	if !v.isLoaded && len(rows) > 0 && len(rows[0].Subkey) == 0 {
		v.exists, v.node, v.nodeGeneration = true, append(v.node, rows[0].Value...), rows[0].Generation
		w.largestSize, rows = max(w.largestSize, len(v.node)), rows[1:]
		if v.hop == 0 && w.isPageOpen {
			w.Page = appendNode(w.Page, 1, v)
		}
	}
	v.isLoaded, v.hasMore = true, result.HasMore
	if !v.exists || len(rows) == 0 {
		return !v.exists || !result.HasMore
	}
	if v.hop >= w.depth {
		return false
	}
	prefixLength := len(w.query.EdgeTypes[v.hop]) + 1
	for _, row := range rows {
		if len(row.Subkey) <= prefixLength {
			return false
		}
		child := w.pool.getVertex(v.hop + 1)
		child.id, child.edge = append(child.id, row.Subkey[prefixLength:]...), append(child.edge, row.Value...)
		child.edgeGeneration, w.largestSize = row.Generation, max(w.largestSize, len(row.Value))
		if v.firstChild == nil {
			v.firstChild = child
		} else {
			v.lastChild.nextSibling = child
		}
		v.lastChild = child
	}
	v.lastFetchedID, v.fetchedCount = append(v.lastFetchedID[:0], v.lastChild.id...), v.fetchedCount+len(rows)
	return true
}
