package schema

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// IsSameRestriction compares everything except the generations.
func IsSameRestriction(x, y *genpinv1.FilterRestriction) bool {
	return x.Stream == y.Stream && x.Cause == y.Cause && slices.Equal(x.Labels, y.Labels) && slices.Equal(x.Properties, y.Properties)
}

// extendRestrictions adds a restriction, or ends it. An outdated copy of an ended restriction changes nothing.
func extendRestrictions(schema *genpinv1.Schema, addition *genpinv1.FilterRestriction) *apierror.Error {
	if err := CheckName("stream", addition.GetStream()); err != nil {
		return err
	}
	for _, existing := range schema.FilterRestrictions {
		if IsSameRestriction(existing, addition) && existing.FirstGeneration == addition.FirstGeneration {
			existing.EndGeneration = cmp.Or(existing.EndGeneration, addition.EndGeneration)
			return nil
		}
	}
	schema.FilterRestrictions = append(schema.FilterRestrictions, proto.CloneOf(addition))
	return nil
}

// CheckFilters refuses a search with a restricted filter. schema must be at least as new as the search's generation.
func CheckFilters(schema *genpinv1.Schema, query *genpinv1.SearchQuery) *apierror.Error {
	for _, restriction := range schema.GetFilterRestrictions() {
		hasEnded := restriction.EndGeneration != 0 && query.Generation >= restriction.EndGeneration
		if hasEnded || query.Generation < restriction.FirstGeneration {
			continue
		}
		for _, filter := range query.Filters {
			if slices.Contains(restriction.Labels, filter.Name) && slices.Contains(restriction.Properties, filter.WalkProperty) {
				return apierror.NewInvalidField("documents.filters.from_walk.property", filter.WalkProperty,
					"stream %q does not allow comparing it with label %q: %s", restriction.Stream, filter.Name, restriction.Cause)
			}
		}
	}
	return nil
}
