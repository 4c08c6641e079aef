package host

import (
	"cmp"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/schema"
)

// checkRestrictions refuses a search that compares texts from the walk against a FilterRestriction of current.
// A comparison of numbers or times does not depend on how they are written, so it is never restricted.
func checkRestrictions(current *genpinv1.Schema, query *genpinv1.SearchQuery) *apierror.Error {
	if query.Predicate == nil {
		return schema.CheckFilters(current, query)
	}
	compared := &genpinv1.SearchQuery{Generation: query.Generation}
	predicate.VisitComparisons(query.Predicate, func(comparison *genpinv1.Predicate) {
		if comparison.FromWalk != nil && comparison.Type <= predicate.Text {
			name := cmp.Or(comparison.Label, comparison.Property)
			compared.Filters = append(compared.Filters, &genpinv1.LabelSet{Name: name, WalkProperty: comparison.FromWalk.Property})
		}
	})
	if err := schema.CheckFilters(current, compared); err != nil {
		return apierror.NewInvalidField("documents.predicate.from_walk.property", err.Metadata[apierror.KeyValue], "%s", err.Message)
	}
	return schema.CheckFilters(current, query)
}
