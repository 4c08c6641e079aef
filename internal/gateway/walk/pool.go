package walk

import "github.com/bilmora/genpin/internal/wire"

const (
	maxPooledVertices   = 16384
	maxPooledValueBytes = 1024
)

// Pool recycles vertices between the walks of one goroutine. The zero value is empty.
type Pool struct{ vertices []*vertex }

func (p *Pool) getVertex(hop int) *vertex {
	count := len(p.vertices)
	if count == 0 {
		return &vertex{hop: hop}
	}
	v := p.vertices[count-1]
	p.vertices, v.hop = p.vertices[:count-1], hop
	return v
}

// putTree recycles v and the descendants that are in its list.
func (p *Pool) putTree(v *vertex) {
	for child := v.firstChild; child != nil; {
		next := child.nextSibling
		p.putTree(child)
		child = next
	}
	*v = vertex{
		id: v.id[:0], lastFetchedID: v.lastFetchedID[:0], lastVisitedID: v.lastVisitedID[:0],
		edge: wire.Recycle(v.edge, maxPooledValueBytes), node: wire.Recycle(v.node, maxPooledValueBytes),
	}
	if len(p.vertices) < maxPooledVertices {
		p.vertices = append(p.vertices, v)
	}
}
