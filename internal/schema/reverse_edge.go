package schema

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// A reverse edge is a row of the graph store that only the outbox writes. It is stored like an edge from the target to
// the source, whose type has reverseTypePrefix. Its value begins with the generation that wrote the edge, so it is the
// same whether a backfill or a live event has produced it, and it is never a mark.

const (
	// reverseTypePrefix is not UTF-8, so no event or request can name a type that has it.
	reverseTypePrefix = "\xff"
	// ReverseHeaderBytes is the length of the generation in the value of a reverse edge.
	ReverseHeaderBytes = 8
)

// FormatReverseType returns the type under which the reverse edges of edgeType are stored.
func FormatReverseType(edgeType string) string { return reverseTypePrefix + edgeType }

// IsReverse reports whether a stored edge type, or a subkey of the graph store, is that of a reverse edge.
func IsReverse[Text string | []byte](typeOrSubkey Text) bool {
	return len(typeOrSubkey) > 0 && typeOrSubkey[0] == reverseTypePrefix[0]
}

// DecodeReverseValue returns the value and the written generation of the edge that a reverse edge stands for. value
// must have at least ReverseHeaderBytes, and edgeValue aliases it.
func DecodeReverseValue(value []byte) (edgeValue []byte, writtenGeneration uint64) {
	return value[ReverseHeaderBytes:], binary.BigEndian.Uint64(value)
}

// Reverser derives the mutations of reverse edges. It reuses its buffers, so it is not safe for concurrent use.
type Reverser struct {
	edgeTypes declaredNames
	mutation  genpinv1.Mutation
}

// NewReverser returns the Reverser of the types that newest has declared before generation, or nil if there is none.
// If onlyIncomplete is set, it leaves out the types that are complete in newest.
func NewReverser(newest *genpinv1.Schema, generation uint64, onlyIncomplete bool) *Reverser {
	var selected []*genpinv1.ReversibleEdgeType
	for _, edgeType := range newest.GetReversibleEdgeTypes() {
		isExcluded := onlyIncomplete && edgeType.CompleteGeneration != 0
		if edgeType.FirstGeneration < generation && !isExcluded {
			selected = append(selected, edgeType)
		}
	}
	if len(selected) == 0 {
		return nil
	}
	return &Reverser{edgeTypes: newDeclaredNames(selected)}
}

// ReverseMutation returns the reverse of a mutation of the graph store that writtenGeneration has applied, or nil
// unless that is an edge of one of the types. The result is valid until the next call.
func (r *Reverser) ReverseMutation(key, subkey, value []byte, isDelete bool, writtenGeneration uint64) *genpinv1.Mutation {
	edgeType, targetID, _ := bytes.Cut(subkey, []byte{0})
	if _, isSelected := r.edgeTypes[string(edgeType)]; !isSelected {
		return nil
	}
	reverse := &r.mutation
	reverse.Key = append(reverse.Key[:0], targetID...)
	reverse.Subkey = append(reverse.Subkey[:0], reverseTypePrefix...)
	reverse.Subkey = append(reverse.Subkey, subkey[:len(edgeType)+1]...)
	reverse.Subkey = append(reverse.Subkey, key...)
	reverse.Value = reverse.Value[:0]
	reverse.Delete = isDelete
	if !isDelete {
		reverse.Value = append(binary.BigEndian.AppendUint64(reverse.Value, writtenGeneration), value...)
	}
	return reverse
}

// HasIncompleteReverseEdges reports whether a reversible edge type of schema still needs its backfill.
func HasIncompleteReverseEdges(schema *genpinv1.Schema) bool {
	return slices.ContainsFunc(schema.GetReversibleEdgeTypes(), func(edgeType *genpinv1.ReversibleEdgeType) bool {
		return edgeType.CompleteGeneration == 0
	})
}

// CompleteReverseEdges records in schema that the incomplete types which were declared before beginGeneration are
// complete at generation. It reports whether there was one.
func CompleteReverseEdges(schema *genpinv1.Schema, beginGeneration, generation uint64) (isChanged bool) {
	for _, edgeType := range schema.ReversibleEdgeTypes {
		if edgeType.CompleteGeneration == 0 && edgeType.FirstGeneration < beginGeneration {
			edgeType.CompleteGeneration = generation
			isChanged = true
		}
	}
	return isChanged
}

// ReopenInternalBackfills returns a copy of schema in which the backfills of reverse edges, and the sweeps, that ended
// after generation are due again.
func ReopenInternalBackfills(schema *genpinv1.Schema, generation uint64) *genpinv1.Schema {
	reopened := proto.CloneOf(schema)
	reopenSweeps(reopened, generation)
	for _, edgeType := range reopened.ReversibleEdgeTypes {
		if edgeType.CompleteGeneration > generation {
			edgeType.CompleteGeneration = 0
		}
	}
	return reopened
}

// CheckReverseHop refuses a hop against the edges of type name, unless the generation of x has all their reverse edges.
func (x *Index) CheckReverseHop(field, name string) *apierror.Error {
	edgeTypes := x.Schema.ReversibleEdgeTypes
	position := slices.IndexFunc(edgeTypes, func(edgeType *genpinv1.ReversibleEdgeType) bool { return edgeType.Name == name })
	if position < 0 {
		return apierror.NewInvalidField(field, name, "expected a hop whose edge type is in the schema's reversible_edge_types")
	}
	if edgeType := edgeTypes[position]; edgeType.CompleteGeneration == 0 {
		failure := apierror.New(apierror.ReverseEdgesIncomplete,
			"edge type %q is reversible since generation %d, but the backfill of its reverse edges had not ended at the "+
				"read's generation; it runs once the graph store has no other open backfill", name, edgeType.FirstGeneration)
		return failure.With(apierror.KeyField, field).With(apierror.KeyValue, name)
	}
	return nil
}
