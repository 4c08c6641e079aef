package predicate

import (
	"math"
	"slices"

	vtstructpb "github.com/planetscale/vtprotobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// CompileSearch returns a function that reports whether a document matches the filters and the predicate of query.
// The function is safe for concurrent use.
func CompileSearch(query *genpinv1.SearchQuery) (func(*genpinv1.StoredDocument) bool, *apierror.Error) {
	var program *Program
	if query.Predicate != nil {
		var err *apierror.Error
		if program, err = CompileQuery(query); err != nil {
			return nil, err
		}
	}
	var sortedSets [][]string
	for _, set := range query.Filters {
		sortedSets = append(sortedSets, slices.Sorted(slices.Values(set.GetLabels())))
	}
	return func(document *genpinv1.StoredDocument) bool {
		for _, set := range sortedSets {
			if !containsAny(set, document.Labels) {
				return false
			}
		}
		if program == nil {
			return true
		}
		properties, _ := (*vtstructpb.Struct)(document.Properties).MarshalVT() // It cannot fail for this message.
		return program.MatchDocument(document.Labels, properties, new(math.MaxInt))
	}, nil
}

func containsAny(sorted, candidates []string) bool {
	return slices.ContainsFunc(candidates, func(candidate string) bool {
		_, exists := slices.BinarySearch(sorted, candidate)
		return exists
	})
}
