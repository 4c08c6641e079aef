package sourcelag

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
)

// A write set is immutable, its names are ascending and distinct, and nil stands for all data.

// NormalizeWriteSet returns a write set with the content of declared, whose names may be in any order.
func NormalizeWriteSet(declared *genpinv1.WriteSet) *genpinv1.WriteSet {
	writeSet := SortWriteSet(declared)
	if writeSet.SizeVT() > limits.MaxWriteSetBytes {
		return nil
	}
	return writeSet
}

// SortWriteSet is NormalizeWriteSet without the limit on the size.
func SortWriteSet(declared *genpinv1.WriteSet) *genpinv1.WriteSet {
	return &genpinv1.WriteSet{
		FeatureGroups: slices.Compact(slices.Sorted(slices.Values(declared.FeatureGroups))),
		EdgeTypes:     slices.Compact(slices.Sorted(slices.Values(declared.EdgeTypes))),
		UniqueKeys:    slices.Compact(slices.Sorted(slices.Values(declared.UniqueKeys))),
		Nodes:         declared.Nodes,
		Documents:     declared.Documents,
	}
}

// ComputeDigest identifies the content of declared, whatever its size and the order of its names.
func ComputeDigest(declared *genpinv1.WriteSet) uint64 {
	encoded, _ := SortWriteSet(declared).MarshalVT() // MarshalVT cannot fail for this message.
	return xxhash.Sum64(encoded)
}

// GetWriteSetAt returns the data for which a stream with writeSet and former, which may be nil, counts at generation.
func GetWriteSetAt(writeSet *genpinv1.WriteSet, former *genpinv1.FormerWriteSet, generation uint64) *genpinv1.WriteSet {
	if generation >= former.GetEndGeneration() {
		return writeSet
	}
	return Union(writeSet, former.WriteSet)
}

// Includes reports whether writeSet has all data of other.
func Includes(writeSet, other *genpinv1.WriteSet) bool {
	if writeSet == nil || other == nil {
		return writeSet == nil
	}
	includesNames := func(names, otherNames []string) bool {
		return !slices.ContainsFunc(otherNames, func(name string) bool { return !containsName(names, name) })
	}
	return includesNames(writeSet.FeatureGroups, other.FeatureGroups) && includesNames(writeSet.EdgeTypes, other.EdgeTypes) &&
		includesNames(writeSet.UniqueKeys, other.UniqueKeys) && (writeSet.Nodes || !other.Nodes) && (writeSet.Documents || !other.Documents)
}

// Union returns the data of both write sets. That is first itself if second adds nothing.
func Union(first, second *genpinv1.WriteSet) *genpinv1.WriteSet {
	if Includes(first, second) {
		return first
	}
	if second == nil {
		return nil
	}
	merged := proto.CloneOf(first)
	proto.Merge(merged, second)
	return NormalizeWriteSet(merged)
}

// ContainsEvent reports whether writeSet has the data that event writes.
func ContainsEvent(writeSet *genpinv1.WriteSet, event *genpinv1.Event) bool {
	return writeSet == nil || addEvent(writeSet, event) == writeSet
}

// AddEvents returns the union of writeSet and the data that events write. That is writeSet itself if they add nothing.
func AddEvents(writeSet *genpinv1.WriteSet, events []*genpinv1.Event) *genpinv1.WriteSet {
	for _, event := range events {
		if writeSet == nil {
			break
		}
		writeSet = addEvent(writeSet, event)
	}
	return writeSet
}

func addEvent(writeSet *genpinv1.WriteSet, event *genpinv1.Event) *genpinv1.WriteSet {
	switch change := event.GetChange().(type) {
	case *genpinv1.Event_PutFeatures:
		return addItem(writeSet, genpinv1.Store_STORE_FEATURE, change.PutFeatures.GetGroup())
	case *genpinv1.Event_DeleteFeatures:
		return addItem(writeSet, genpinv1.Store_STORE_FEATURE, change.DeleteFeatures.GetGroup())
	case *genpinv1.Event_PutNode, *genpinv1.Event_DeleteNode:
		return addItem(writeSet, genpinv1.Store_STORE_GRAPH, "")
	case *genpinv1.Event_PutEdge:
		return addItem(writeSet, genpinv1.Store_STORE_GRAPH, change.PutEdge.GetType())
	case *genpinv1.Event_DeleteEdge:
		return addItem(writeSet, genpinv1.Store_STORE_GRAPH, change.DeleteEdge.GetType())
	case *genpinv1.Event_PutDocument, *genpinv1.Event_RetractDocument, *genpinv1.Event_PutOwnDocument,
		*genpinv1.Event_RetractOwnDocument, *genpinv1.Event_PutVector, *genpinv1.Event_DeleteVector,
		*genpinv1.Event_PutDocumentWithProperties:
		return addItem(writeSet, genpinv1.Store_STORE_DOCUMENT, "")
	case *genpinv1.Event_EraseEntity:
		// It can delete items of every group, edge type and key.
		return nil
	case *genpinv1.Event_PutKey:
		return addUniqueKey(writeSet, change.PutKey.GetName())
	case *genpinv1.Event_DeleteKey:
		return addUniqueKey(writeSet, change.DeleteKey.GetName())
	case *genpinv1.Event_MarkInvalid:
		mark := change.MarkInvalid
		if name := mark.GetItem().GetKeyName(); name != "" {
			return addUniqueKey(writeSet, name)
		}
		if mark.GetStore() == genpinv1.Store_STORE_FEATURE {
			return addItem(writeSet, mark.GetStore(), mark.GetItem().GetGroup())
		}
		return addItem(writeSet, mark.GetStore(), mark.GetItem().GetEdgeType())
	}
	return nil
}

// addItem adds an item of store. name is its feature group or edge type, and empty for a node or document.
func addItem(writeSet *genpinv1.WriteSet, store genpinv1.Store, name string) *genpinv1.WriteSet {
	var addition *genpinv1.WriteSet
	isGraph := store == genpinv1.Store_STORE_GRAPH
	switch {
	case writeSet == nil:
		return nil
	case store == genpinv1.Store_STORE_FEATURE && !containsName(writeSet.FeatureGroups, name):
		addition = &genpinv1.WriteSet{FeatureGroups: []string{strings.Clone(name)}}
	case store == genpinv1.Store_STORE_DOCUMENT && !writeSet.Documents:
		addition = &genpinv1.WriteSet{Documents: true}
	case isGraph && name == "" && !writeSet.Nodes:
		addition = &genpinv1.WriteSet{Nodes: true}
	case isGraph && name != "" && !containsName(writeSet.EdgeTypes, name):
		addition = &genpinv1.WriteSet{EdgeTypes: []string{strings.Clone(name)}}
	default:
		return writeSet
	}
	return Union(writeSet, addition)
}

func addUniqueKey(writeSet *genpinv1.WriteSet, name string) *genpinv1.WriteSet {
	if containsName(writeSet.UniqueKeys, name) {
		return writeSet
	}
	return Union(writeSet, &genpinv1.WriteSet{UniqueKeys: []string{strings.Clone(name)}})
}

func containsName(names []string, name string) bool {
	_, exists := slices.BinarySearch(names, name)
	return exists
}

// FormatWriteSet returns a description of writeSet for operators.
func FormatWriteSet(writeSet *genpinv1.WriteSet) string {
	if writeSet == nil {
		return "all data"
	}
	var parts []string
	for _, group := range writeSet.FeatureGroups {
		parts = append(parts, fmt.Sprintf("group %q", group))
	}
	if writeSet.Nodes {
		parts = append(parts, "nodes")
	}
	for _, edgeType := range writeSet.EdgeTypes {
		parts = append(parts, fmt.Sprintf("edges %q", edgeType))
	}
	for _, name := range writeSet.UniqueKeys {
		parts = append(parts, fmt.Sprintf("unique key %q", name))
	}
	if writeSet.Documents {
		parts = append(parts, "documents")
	}
	return cmp.Or(strings.Join(parts, ", "), "nothing")
}
