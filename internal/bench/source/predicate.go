package source

import (
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const (
	// excludedCategory is the label of the documents that a query with HasPredicates excludes.
	excludedCategory = "category=c0"
	// minDeviceRevision keeps seven eighths of the devices.
	minDeviceRevision = 1 << 45
)

// The predicates of a query with HasPredicates. A profile with DocumentProperties has only the first hop filter, and
// propertyPredicates instead of documentPredicate.
var (
	hopFilters = []*genpinv1.HopFilter{
		{Hop: 1, Node: &genpinv1.Predicate{Property: "status", Operator: genpinv1.Operator_OPERATOR_EQUAL, Values: []string{"active"}}},
		{Hop: 2, Node: &genpinv1.Predicate{
			Property: RevisionName, Operator: genpinv1.Operator_OPERATOR_AT_LEAST, Type: genpinv1.ValueType_VALUE_TYPE_NUMBER,
			Values: []string{fmt.Sprint(minDeviceRevision)},
		}},
	}
	hasWalkModel = &genpinv1.Predicate{
		Label: ModelName, Operator: genpinv1.Operator_OPERATOR_EQUAL,
		FromWalk: &genpinv1.WalkProperty{Hop: 2, Property: ModelName},
	}
	documentPredicate = &genpinv1.Predicate{AllOf: []*genpinv1.Predicate{
		hasWalkModel,
		{NoneOf: []*genpinv1.Predicate{{Label: "category", Operator: genpinv1.Operator_OPERATOR_EQUAL, Values: []string{"c0"}}}},
	}}
)

func (d *Dataset) getHopFilters() []*genpinv1.HopFilter {
	if d.Profile.DocumentProperties {
		return hopFilters[:1]
	}
	return hopFilters
}

func (d *Dataset) getDocumentPredicate(customer uint32) *genpinv1.Predicate {
	if d.Profile.DocumentProperties {
		return propertyPredicates[getCustomerLanguage(customer)][getCustomerRange(customer)]
	}
	return documentPredicate
}

// Attributes is the part of a document's version that queries filter on.
type Attributes struct {
	model               uint8
	hasExcludedCategory bool
	// The other fields are set only if the profile has DocumentProperties.
	isSummary bool
	language  uint8
	day       uint16
}

// MatchesDocument reports whether query can return a document. modelMask has a bit for each device model of its walk.
func (d *Dataset) MatchesDocument(query *Query, modelMask uint64, document Attributes) bool {
	hasModel := modelMask>>document.model&1 != 0
	switch {
	case query.HasFilter && !hasModel:
		return false
	case !query.HasPredicates:
		return true
	case d.Profile.DocumentProperties:
		isRelevant := hasModel || document.isSummary
		return isRelevant && document.matchesProperties(query.Customer)
	}
	return hasModel && !document.hasExcludedCategory
}

// IsFilteredOut reports whether the walk of a query with HasPredicates leaves out a version of key.
func (d *Dataset) IsFilteredOut(key Key, stamp Stamp) bool {
	switch key.Kind() {
	case KindContract:
		_, _, status := DescribeNode(KindContract, d.GetRevision(key, stamp))
		return status != "active"
	case KindDevice:
		return !d.Profile.DocumentProperties && d.GetRevision(key, stamp) < minDeviceRevision
	}
	return false
}
