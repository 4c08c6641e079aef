package checker

import (
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const reverseEdgesIncomplete = "REVERSE_EDGES_INCOMPLETE"

// listHopEdges returns the edges that hop, from 1, follows from the node id, by the id of the node that each leads to.
// The model has no reverse edges, so it searches all edges of the type.
func (m *model) listHopEdges(query *genpinv1.WalkQuery, hop int, id string) map[string]version {
	edgeType := query.EdgeTypes[hop-1]
	if !slices.Contains(query.ReverseHops, uint32(hop)) {
		return m.tables[table{"edge", id, edgeType}]
	}
	edges := map[string]version{}
	for candidate, rows := range m.tables {
		if edge, exists := rows[id]; exists && candidate.edgeType == edgeType {
			edges[candidate.owner] = edge
		}
	}
	return edges
}

// checkIncompleteErrors checks that a read fails for incomplete reverse edges only if one of its reverse hops has a
// type that no earlier read has followed in reverse. The recorder's walks use the newest generation or a page token.
func (c *checker) checkIncompleteErrors() {
	completeTimes := map[string]time.Duration{}
	for _, r := range c.reads {
		for _, hop := range r.request.Walk.GetReverseHops() {
			edgeType := r.request.Walk.EdgeTypes[hop-1]
			if known, isKnown := completeTimes[edgeType]; r.call.Error == nil && (!isKnown || r.call.Received < known) {
				completeTimes[edgeType] = r.call.Received
			}
		}
	}
	for _, r := range c.reads {
		if r.call.Error == nil || r.call.Error.Reason != reverseEdgesIncomplete {
			continue
		}
		c.Coverage["reads of incomplete reverse edges"]++
		mayBeIncomplete := slices.ContainsFunc(r.request.Walk.GetReverseHops(), func(hop uint32) bool {
			completeTime, isKnown := completeTimes[r.request.Walk.EdgeTypes[hop-1]]
			return !isKnown || completeTime >= r.call.Sent
		})
		if !mayBeIncomplete {
			c.addViolation(Errors, "%s failed with %v, but needs no incomplete reverse edges", describeCall(r.call), r.call.Error)
		}
	}
}
