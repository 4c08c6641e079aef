package sourcelag

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// ReadSet is the data on which the answer to a read can depend. It follows from the request alone, because the absence
// of an item can be an effect of lag too. A nil *ReadSet uses no data.
type ReadSet struct {
	// Each query is nil unless the request has it.
	Features  *genpinv1.FeatureQuery
	Walk      *genpinv1.WalkQuery
	Documents *genpinv1.DocumentQuery
	// UniqueKeys are the names of the keys that the queries use.
	UniqueKeys []string
}

// Overlaps reports whether the read uses data of writeSet.
func (r *ReadSet) Overlaps(writeSet *genpinv1.WriteSet) bool {
	return r != nil && (writeSet == nil || r.findOverlappingField(writeSet) != "")
}

// findOverlappingField returns the request field that uses data of writeSet, or "". writeSet is not nil.
func (r *ReadSet) findOverlappingField(writeSet *genpinv1.WriteSet) string {
	if r.Features != nil && len(writeSet.FeatureGroups) > 0 {
		selectsAllGroups := len(r.Features.Groups) == 0
		if selectsAllGroups || containsAnyName(writeSet.FeatureGroups, r.Features.Groups) {
			return "features"
		}
	}
	if r.Walk != nil && (writeSet.Nodes || containsAnyName(writeSet.EdgeTypes, r.Walk.EdgeTypes)) {
		return "walk"
	}
	if r.Documents != nil && writeSet.Documents {
		return "documents"
	}
	if containsAnyName(writeSet.UniqueKeys, r.UniqueKeys) {
		return "unique key"
	}
	return ""
}

func containsAnyName(sortedNames, candidates []string) bool {
	return slices.ContainsFunc(candidates, func(name string) bool { return containsName(sortedNames, name) })
}
