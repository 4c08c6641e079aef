package walk

import (
	"bytes"

	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

const (
	// The first round can load a whole cursor. Later rounds grow, once the size of the values is known.
	minLookupsPerRound = 2 * limits.MaxWalkHops
	lookupGrowthFactor = 8
	maxLookupsPerRound = 1024
	maxHorizon         = 2048
	// minScanLimit lets a node with few edges finish in one lookup, however many share the round.
	minScanLimit = 4

	defaultRoundBytes = 1 << 20
	// usualLookupBytes is the byte limit of a lookup while the walk has seen only small values.
	usualLookupBytes = 32 << 10

	// roundVersions is the number of invisible versions that the scans of one round may pass, about 200 µs of work.
	roundVersions       = 8192
	minVersionLimit     = 8
	versionGrowthFactor = 4
)

// planner chooses the lookups of a round: those of the next edges in pre-order, as far as the tree is known and the
// round's budgets reach. The first is always the one for which the traversal waits.
type planner struct {
	fetches     []*vertex
	lookupLimit int
	roundBytes  int
	// largestBytes is the size of the largest value of the previous round, which unread nodes are expected to have.
	largestBytes int

	// The budgets that remain while a round is planned.
	remainingEdges    int
	remainingBytes    int
	remainingVersions int

	// The limits of each lookup of the planned round, unless its vertex requires more.
	scanLimit    int
	byteLimit    int
	versionLimit int
}

// SetRoundBytes sets the size to which the results of later rounds are held, until Start. A row that is larger has a
// round of its own.
func (w *Walker) SetRoundBytes(roundBytes int) { w.roundBytes = max(roundBytes, 1) }

// GetRoundBytes returns the most bytes of subkeys and values that the results of the planned round can have.
func (w *Walker) GetRoundBytes() int {
	total := 0
	for _, v := range w.fetches {
		total += max(w.byteLimit, v.requiredBytes)
	}
	return total
}

// EstimateRoundRows returns the rows that the planned round is expected to return. A scan that continues is expected to reach its limit.
func (w *Walker) EstimateRoundRows() int {
	rowCount := len(w.fetches)
	for _, v := range w.fetches {
		if v.isLoaded {
			rowCount += w.scanLimit
		}
	}
	return rowCount
}

func (w *Walker) planRound() (lookupCount int) {
	horizon := maxHorizon
	if w.collectorDepth < 0 {
		// One step beyond the page shows whether another page exists.
		horizon = min(horizon, w.query.PageSize-w.stepCount+1+w.skippedCount)
	}
	w.fetches = w.fetches[:0]
	w.remainingEdges = horizon
	w.remainingBytes = w.roundBytes
	w.remainingVersions = roundVersions
	root := w.path[0]
	if !root.isLoaded {
		w.planVertex(root)
	}
	for index := len(w.path) - 1; index >= 0; index-- {
		v := w.path[index]
		isPlanned := v == root && !root.isLoaded
		if !isPlanned && w.hasRoom() {
			w.planVertex(v)
		}
	}
	w.divideLimits(horizon)
	w.lookupLimit = min(w.lookupLimit*lookupGrowthFactor, maxLookupsPerRound)
	w.largestBytes = 0
	return len(w.fetches)
}

func (w *Walker) hasRoom() bool {
	if len(w.fetches) == 0 {
		return true
	}
	return len(w.fetches) < w.lookupLimit && w.remainingEdges > 0 && w.remainingBytes > 0 && w.remainingVersions > 0
}

func (w *Walker) planVertex(v *vertex) {
	if !v.isVisited && (v.exists || !v.isLoaded) {
		w.remainingEdges--
	}
	// Values that are read ahead count against the round, so that they cannot accumulate.
	w.remainingBytes -= len(v.edge) + len(v.node)
	if !v.isLoaded {
		w.addFetch(v)
		return
	}
	if !v.exists || v.hop >= w.depth {
		return
	}
	for child := v.firstChild; child != nil && w.hasRoom(); child = child.nextSibling {
		w.planVertex(child)
	}
	w.skipKnownGap(v)
	if v.hasMore && w.hasRoom() {
		w.addFetch(v)
		w.remainingEdges -= v.fetchedCount // a scan that was cut short is expected to return as much again
	}
}

func (w *Walker) addFetch(v *vertex) {
	w.fetches = append(w.fetches, v)
	// The factor leaves room for an edge beside the node, and for sizes that vary.
	w.remainingBytes -= max(v.requiredBytes, 2*w.largestBytes)
	w.remainingVersions -= v.requiredVersions
}

// divideLimits divides the budgets of the round among its lookups.
func (w *Walker) divideLimits(horizon int) {
	scanCount := 0
	for _, v := range w.fetches {
		if v.hop < w.depth {
			scanCount++
		}
	}
	scanCount = max(scanCount, 1)
	rowShare := min(horizon, 2*horizon/scanCount)
	if w.largestBytes > 0 {
		// A replica that ignores the byte limit is held to the round's size by the row limit.
		rowShare = min(rowShare, defaultRoundBytes*lookupGrowthFactor/w.largestBytes)
	}
	w.scanLimit = max(rowShare, minScanLimit)
	w.versionLimit = max(roundVersions/scanCount, minVersionLimit)
	expectedBytes := max(usualLookupBytes, 2*w.largestBytes*w.scanLimit)
	byteShare := max(w.roundBytes/len(w.fetches), 1)
	w.byteLimit = min(expectedBytes, byteShare)
}

// GetLookup overwrites lookup with the round's lookup at index. It reuses the memory of ScanPrefix and ScanAfter.
func (w *Walker) GetLookup(index int, lookup *storewire.Lookup) {
	v := w.fetches[index]
	*lookup = storewire.Lookup{
		Key:        v.id,
		ScanPrefix: lookup.ScanPrefix[:0],
		ScanAfter:  lookup.ScanAfter[:0],
		ByteLimit:  max(w.byteLimit, v.requiredBytes),
	}
	if !v.isLoaded {
		lookup.Subkeys = storewire.EmptySubkey
	}
	if v.hop >= w.depth {
		return
	}
	lookup.ScanLimit = w.scanLimit
	lookup.VersionLimit = max(w.versionLimit, v.requiredVersions)
	lookup.ScanPrefix = schema.AppendEdgePrefix(lookup.ScanPrefix, w.query.EdgeTypes[v.hop])
	position := v.getScanPosition()
	if len(position) > 0 {
		lookup.ScanAfter = append(lookup.ScanAfter, lookup.ScanPrefix...)
		lookup.ScanAfter = append(lookup.ScanAfter, position...)
	}
}

// AddResult records the result of the round's lookup at index, and reports whether it is a possible answer to that
// lookup. If it is not, the walker is unchanged.
func (w *Walker) AddResult(index int, result *storewire.LookupResult) bool {
	v := w.fetches[index]
	if result.RequiredBytes > 0 {
		v.requiredBytes = result.RequiredBytes
		return true
	}
	edges := result.Rows
	hasNode := !v.isLoaded && len(edges) > 0 && len(edges[0].Subkey) == 0
	if hasNode && !w.rejectsValue(nil, v, edges[0].Value) {
		edges = edges[1:]
	} else if !v.isLoaded {
		// The edges of a missing or rejected node are hidden.
		v.isLoaded = true
		return true
	}
	if !w.isPossibleScan(v, edges, result) {
		return false
	}
	if hasNode {
		w.addNode(v, &result.Rows[0])
	}
	v.requiredBytes = 0
	v.hasMore = result.HasMore
	if v.hop < w.depth {
		w.addEdges(v, edges, result.ScannedThrough)
	}
	return true
}

// isPossibleScan reports whether the scan returned only edges, and made progress unless it ended.
func (w *Walker) isPossibleScan(v *vertex, edges []storewire.Row, result *storewire.LookupResult) bool {
	if v.hop >= w.depth {
		return len(edges) == 0 && !result.HasMore
	}
	prefixLength := w.getPrefixLength(v)
	isReverse := schema.IsReverse(w.query.EdgeTypes[v.hop])
	for index := range edges {
		lacksHeader := isReverse && len(edges[index].Value) < schema.ReverseHeaderBytes
		if len(edges[index].Subkey) <= prefixLength || lacksHeader {
			return false
		}
	}
	if len(result.ScannedThrough) == 0 {
		return len(edges) > 0 || !result.HasMore
	}
	if len(result.ScannedThrough) <= prefixLength || !result.HasMore {
		return false
	}
	return bytes.Compare(result.ScannedThrough[prefixLength:], v.getScanPosition()) > 0
}

// getPrefixLength returns the length of the prefix that schema.AppendEdgePrefix gives the edges of v.
func (w *Walker) getPrefixLength(v *vertex) int { return len(w.query.EdgeTypes[v.hop]) + 1 }

func (w *Walker) addNode(v *vertex, row *storewire.Row) {
	v.isLoaded = true
	v.exists = true
	v.node = append(v.node, row.Value...)
	v.nodeGeneration = row.Generation
	w.largestBytes = max(w.largestBytes, len(row.Value))
	if v.hop == 0 && w.isPageOpen {
		w.startFailure = v.checkMarks()
		w.Page = appendNode(w.Page, fieldnumber.WalkStart, v)
	}
	if v.isVisited {
		v.dropValues()
	}
}

func (w *Walker) addEdges(v *vertex, edges []storewire.Row, scannedThrough []byte) {
	prefixLength := w.getPrefixLength(v)
	isReverse := schema.IsReverse(w.query.EdgeTypes[v.hop])
	for index := range edges {
		edge := &edges[index]
		value := edge.Value
		generation := edge.Generation
		if isReverse {
			value, generation = schema.DecodeReverseValue(value)
		}
		child := w.pool.getVertex(v.hop + 1)
		child.id = append(child.id, edge.Subkey[prefixLength:]...)
		// The target of a rejected edge is never read.
		child.isLoaded = w.rejectsValue(v, child, value)
		if !child.isLoaded {
			child.edge = append(child.edge, value...)
		}
		child.edgeGeneration = generation
		v.addChild(child)
		w.largestBytes = max(w.largestBytes, len(edge.Value))
	}
	if len(edges) > 0 {
		v.lastFetchedID = append(v.lastFetchedID[:0], v.lastChild.id...)
		v.scannedThroughID = v.scannedThroughID[:0]
		v.fetchedCount += len(edges)
	}
	if len(scannedThrough) > 0 {
		v.scannedThroughID = append(v.scannedThroughID[:0], scannedThrough[prefixLength:]...)
		passedVersions := max(w.versionLimit, v.requiredVersions)
		v.requiredVersions = min(passedVersions*versionGrowthFactor, roundVersions)
	}
	if len(v.scannedThroughID) > 0 {
		w.gaps.recordGap(v)
	}
}
