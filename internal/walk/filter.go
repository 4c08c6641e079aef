package walk

import (
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// maxHostFilterBytes bounds the filters that a host compiles, because it does so on the goroutine that receives the batch.
const maxHostFilterBytes = 2 << 10

// Filters are the compiled filters of one walk. They are immutable. A nil Filters keeps every step.
//
// A step that a filter rejects is hidden like an edge to a missing node, and counts as one towards the limits.
// A mark is never rejected, because nobody can tell whether its item would match.
type Filters struct {
	// edges and nodes are indexed by hop, and have nil where there is no predicate.
	edges [limits.MaxWalkHops + 1]*predicate.Program
	nodes [limits.MaxWalkHops + 1]*predicate.Program
	// encoded is the filters field of a HostWalk.
	encoded []byte
	// hasFormat4Times is set if the programs are results of predicate.Program.WithFormat4Times.
	hasFormat4Times bool
}

// CheckFilterSize refuses an encoded HopFilter that is too large to decode. index is its position among the filters.
func CheckFilterSize(checker *predicate.SizeChecker, index int, encoded []byte) *apierror.Error {
	if index == limits.MaxWalkHops {
		return apierror.NewLimitExceeded("filters", index+1, limits.MaxWalkHops, "or more filters")
	}
	for fields := (wire.Reader{Rest: encoded}); fields.Next(); {
		var err *apierror.Error
		switch fields.Number {
		case fieldnumber.HopFilterEdge:
			err = checker.CheckEncoded("edge", fields.Bytes)
		case fieldnumber.HopFilterNode:
			err = checker.CheckEncoded("node", fields.Bytes)
		}
		if err != nil {
			return err.WithFieldPrefix(fmt.Sprintf("filters[%d].", index))
		}
	}
	return nil
}

// CompileFilters checks the filters of a walk with hopCount hops, which is at most limits.MaxWalkHops. It returns nil
// if there are none. The field of an error begins with "filters".
func CompileFilters(sources []*genpinv1.HopFilter, hopCount int) (*Filters, *apierror.Error) {
	if len(sources) == 0 {
		return nil, nil
	}
	filters := &Filters{}
	for index, source := range sources {
		if err := filters.addFilter(source, hopCount); err != nil {
			return nil, err.WithFieldPrefix(fmt.Sprintf("filters[%d].", index))
		}
		filters.encoded = wire.AppendMessage(filters.encoded, storewire.WalkFilters, source)
	}
	return filters, nil
}

func (f *Filters) addFilter(source *genpinv1.HopFilter, hopCount int) (err *apierror.Error) {
	hop := source.GetHop()
	switch {
	case hop < 1 || int64(hop) > int64(hopCount):
		return apierror.NewInvalidField("hop", hop, "expected 1 to %d, the number of edge_types", hopCount)
	case f.edges[hop] != nil || f.nodes[hop] != nil:
		return apierror.NewInvalidField("hop", hop, "another filter has this hop; combine them with all_of")
	case source.Edge == nil && source.Node == nil:
		return apierror.NewInvalidField("node", "", "set at least one of edge and node")
	}
	if source.Edge != nil {
		f.edges[hop], err = predicate.Compile("edge", source.Edge, predicate.InHopFilter)
	}
	if source.Node != nil && err == nil {
		f.nodes[hop], err = predicate.Compile("node", source.Node, predicate.InHopFilter)
	}
	return err
}

// UseFormat4Times makes the filters of the started walk read times as a generation before format version 5 does.
// It must precede the first result.
func (w *Walker) UseFormat4Times() {
	if w.query.Filters == nil || w.query.Filters.hasFormat4Times {
		return
	}
	filters := *w.query.Filters
	filters.hasFormat4Times = true
	for hop := range filters.edges {
		filters.edges[hop] = filters.edges[hop].WithFormat4Times()
		filters.nodes[hop] = filters.nodes[hop].WithFormat4Times()
	}
	w.query.Filters = &filters
}

// FitsHostWalk reports whether a host may run the walk. Otherwise the gateway reads it with lookups.
func (f *Filters) FitsHostWalk() bool { return len(f.getEncoding()) <= maxHostFilterBytes }

func (f *Filters) getEncoding() []byte {
	if f == nil {
		return nil
	}
	return f.encoded
}

// rejectsEdge reports whether the stored value of an edge of hop fails its predicate.
func (f *Filters) rejectsEdge(hop int, edge []byte, remainingWork *int) bool {
	return f.edges[hop] != nil && !storewire.IsMark(edge) && !f.edges[hop].MatchDocument(nil, edge, remainingWork)
}

// rejectsNode reports whether the stored value of a node at hop fails its predicate.
func (f *Filters) rejectsNode(hop int, node []byte, remainingWork *int) bool {
	if f.nodes[hop] == nil || storewire.IsMark(node) {
		return false
	}
	return !f.nodes[hop].MatchDocument(nil, findField(node, fieldnumber.NodeProperties), remainingWork)
}
