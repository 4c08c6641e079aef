package source

import (
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const (
	// ExcludedCategory is the label of the documents that a query with HasPredicates excludes.
	ExcludedCategory = "category=c0"
	// minDeviceRevision keeps seven eighths of the devices.
	minDeviceRevision = 1 << 45
)

// The predicates of a query with HasPredicates.
var (
	hopFilters = []*genpinv1.HopFilter{
		{Hop: 1, Node: &genpinv1.Predicate{Property: "status", Operator: genpinv1.Operator_OPERATOR_EQUAL, Values: []string{"active"}}},
		{Hop: 2, Node: &genpinv1.Predicate{
			Property: RevisionName, Operator: genpinv1.Operator_OPERATOR_AT_LEAST, Type: genpinv1.ValueType_VALUE_TYPE_NUMBER,
			Values: []string{fmt.Sprint(minDeviceRevision)},
		}},
	}
	documentPredicate = &genpinv1.Predicate{AllOf: []*genpinv1.Predicate{
		{Label: ModelName, Operator: genpinv1.Operator_OPERATOR_EQUAL, FromWalk: &genpinv1.WalkProperty{Hop: 2, Property: ModelName}},
		{NoneOf: []*genpinv1.Predicate{{Label: "category", Operator: genpinv1.Operator_OPERATOR_EQUAL, Values: []string{"c0"}}}},
	}}
)

// IsFilteredOut reports whether the walk of a query with HasPredicates leaves out a version of key.
func (d *Dataset) IsFilteredOut(key Key, stamp Stamp) bool {
	switch key.Kind() {
	case KindContract:
		_, _, status := DescribeNode(KindContract, d.GetRevision(key, stamp))
		return status != "active"
	case KindDevice:
		return d.GetRevision(key, stamp) < minDeviceRevision
	}
	return false
}
