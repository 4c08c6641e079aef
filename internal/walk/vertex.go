package walk

import (
	"unsafe"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	maxPooledVertices   = 16384
	maxPooledValueBytes = 1024
)

// vertex is one occurrence of a node in the walk's tree.
type vertex struct {
	id []byte
	// edge and node are the stored values of the edge to the vertex and of its node, until it has been visited.
	edge           []byte
	node           []byte
	edgeGeneration uint64
	nodeGeneration uint64
	hop            int

	// isLoaded is set once node, exists and the first children are known. A vertex that a filter rejects does not exist.
	isLoaded  bool
	exists    bool
	isVisited bool
	// hasMore means that children may follow lastFetchedID.
	hasMore       bool
	lastFetchedID []byte
	lastVisitedID []byte
	// scannedThroughID, unless empty, is above lastFetchedID, and no child lies between the two or at it.
	scannedThroughID []byte
	fetchedCount     int
	// requiredBytes and requiredVersions are the limits that the next lookup needs at least.
	requiredBytes    int
	requiredVersions int

	// The fetched children that are not on the path yet form a list.
	firstChild  *vertex
	lastChild   *vertex
	nextSibling *vertex
}

func (v *vertex) addChild(child *vertex) {
	if v.firstChild == nil {
		v.firstChild = child
	} else {
		v.lastChild.nextSibling = child
	}
	v.lastChild = child
}

// getScanPosition returns the id after which the scan of v's edges continues.
func (v *vertex) getScanPosition() []byte {
	if len(v.scannedThroughID) > 0 {
		return v.scannedThroughID
	}
	return v.lastFetchedID
}

// checkMarks returns INVALID_ITEM if the edge to v or its node is invalid.
func (v *vertex) checkMarks() *apierror.Error {
	if storewire.IsMark(v.edge) {
		return schema.NewInvalidItemError(v.edge, v.edgeGeneration)
	}
	if storewire.IsMark(v.node) {
		return schema.NewInvalidItemError(v.node, v.nodeGeneration)
	}
	return nil
}

func (v *vertex) dropValues() {
	v.edge = wire.Recycle(v.edge, maxPooledValueBytes)
	v.node = wire.Recycle(v.node, maxPooledValueBytes)
}

// getRetainedBytes returns the memory of v and of the descendants that are in its list.
func (v *vertex) getRetainedBytes() int {
	total := int(unsafe.Sizeof(*v)) + cap(v.edge) + cap(v.node)
	total += cap(v.id) + cap(v.lastFetchedID) + cap(v.lastVisitedID) + cap(v.scannedThroughID)
	for child := v.firstChild; child != nil; child = child.nextSibling {
		total += child.getRetainedBytes()
	}
	return total
}

// Pool recycles vertices between the walks of one goroutine. The zero value is empty.
type Pool struct{ vertices []*vertex }

func (p *Pool) getVertex(hop int) *vertex {
	count := len(p.vertices)
	if count == 0 {
		return &vertex{hop: hop}
	}
	v := p.vertices[count-1]
	p.vertices = p.vertices[:count-1]
	v.hop = hop
	return v
}

// putTree recycles v and the descendants that are in its list.
func (p *Pool) putTree(v *vertex) {
	for child := v.firstChild; child != nil; {
		next := child.nextSibling
		p.putTree(child)
		child = next
	}
	v.dropValues()
	*v = vertex{id: v.id[:0], edge: v.edge, node: v.node, lastFetchedID: v.lastFetchedID[:0], lastVisitedID: v.lastVisitedID[:0]}
	if len(p.vertices) < maxPooledVertices {
		p.vertices = append(p.vertices, v)
	}
}
