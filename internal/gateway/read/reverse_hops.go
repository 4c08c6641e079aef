package read

import (
	"slices"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/schema"
)

const reverseHopsField = "walk.reverse_hops"

// setStoredEdgeTypes checks walk.reverse_hops, and sets storedEdgeTypes.
func (r *request) setStoredEdgeTypes() *apierror.Error {
	query := &r.walkQuery
	r.storedEdgeTypes = query.EdgeTypes
	if !r.hasReverseHops() {
		return nil
	}
	r.storedEdgeTypes = slices.Clone(query.EdgeTypes)
	for _, hop := range query.ReverseHops {
		switch {
		case hop < 1 || int64(hop) > int64(len(query.EdgeTypes)):
			return apierror.NewInvalidField(reverseHopsField, hop, "expected 1 to %d, the number of edge_types", len(query.EdgeTypes))
		case schema.IsReverse(r.storedEdgeTypes[hop-1]):
			return apierror.NewInvalidField(reverseHopsField, hop, "expected each hop at most once")
		}
		r.storedEdgeTypes[hop-1] = schema.FormatReverseType(query.EdgeTypes[hop-1])
	}
	return nil
}

func (r *request) hasReverseHops() bool { return len(r.walkQuery.ReverseHops) > 0 }

// checkReverseHops refuses the walk unless the generation of index has every reverse edge that it could follow.
func (r *request) checkReverseHops(index *schema.Index) *apierror.Error {
	for _, hop := range r.walkQuery.ReverseHops {
		if err := index.CheckReverseHop(reverseHopsField, r.walkQuery.EdgeTypes[hop-1]); err != nil {
			return err
		}
	}
	return nil
}
