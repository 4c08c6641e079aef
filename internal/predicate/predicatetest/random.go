package predicatetest

import (
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// propertyNames has, for each type of comparison, the property that mostly holds such values.
var propertyNames = map[genpinv1.ValueType]string{
	genpinv1.ValueType_VALUE_TYPE_TEXT:   "status",
	genpinv1.ValueType_VALUE_TYPE_NUMBER: "fee",
	genpinv1.ValueType_VALUE_TYPE_TIME:   "since",
}

// boundaryOperands are valid values of each type that are equal or adjacent although they are written differently.
var boundaryOperands = map[genpinv1.ValueType][]string{
	genpinv1.ValueType_VALUE_TYPE_TEXT: {"", "a", "a\x00", "ab", "é", "true", "3", "0.5", "007", "1.", "2030-02-30"},
	genpinv1.ValueType_VALUE_TYPE_NUMBER: {
		"-0", "0.5", "5e-1", "3.0", "-3.01", "-3.1", "1e+21", "9007199254740992", "9007199254740993", "0.50000000000000001",
	},
	genpinv1.ValueType_VALUE_TYPE_TIME: {
		"2030-01-02", "2030-01-02T00:00:00Z", "2030-01-01 19:00:00-05", "2030-01-02T05:30:00+05:30",
		"2030-01-02 00:00:00.000001", "1969-12-31 23:59:59.5+00", "infinity", "-infinity",
	},
}

func pickElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func drawType(random *rand.Rand) genpinv1.ValueType {
	return genpinv1.ValueType_VALUE_TYPE_TEXT + genpinv1.ValueType(random.IntN(len(propertyNames)))
}

// drawOperand returns a valid text of valueType.
func drawOperand(random *rand.Rand, valueType genpinv1.ValueType) string {
	switch {
	case random.IntN(3) == 0:
		return pickElement(random, boundaryOperands[valueType]...)
	case valueType == genpinv1.ValueType_VALUE_TYPE_NUMBER:
		return fmt.Sprint(random.IntN(24) - 12)
	case valueType == genpinv1.ValueType_VALUE_TYPE_TIME:
		return time.Date(2030, 1, 1, 0, random.IntN(3000), 0, 0, time.UTC).Format(time.RFC3339)
	}
	return pickElement(random, "active", "active", "cancelled", "paused")
}

// drawValue returns a JSON value that is usually of valueType.
func drawValue(random *rand.Rand, valueType genpinv1.ValueType) any {
	switch random.IntN(16) {
	case 0:
		return pickElement[any](random, nil, true, 0.5, 1e21, float64(1<<53), []any{}, map[string]any{"status": "active"})
	case 1:
		return drawOperand(random, drawType(random))
	case 2, 3:
		return []any{drawValue(random, valueType), drawValue(random, valueType)}
	}
	if valueType == genpinv1.ValueType_VALUE_TYPE_NUMBER && random.IntN(4) > 0 {
		return float64(random.IntN(48)-24) / 2
	}
	return drawOperand(random, valueType)
}

// DrawProperties returns some of the properties that Generator's predicates test.
func DrawProperties(random *rand.Rand) *structpb.Struct {
	properties := &structpb.Struct{Fields: map[string]*structpb.Value{}}
	for valueType := genpinv1.ValueType_VALUE_TYPE_TEXT; valueType <= genpinv1.ValueType_VALUE_TYPE_TIME; valueType++ {
		if random.IntN(6) > 0 {
			// NewValue accepts every result of drawValue.
			properties.Fields[propertyNames[valueType]], _ = structpb.NewValue(drawValue(random, valueType))
		}
	}
	return properties
}

// Generator draws valid predicates.
type Generator struct {
	Random *rand.Rand
	// Label, unless it is empty, is compared with the values "0" to "3".
	Label string
	// WalkDepth, unless it is 0, lets comparisons take their operands from the hops below it.
	WalkDepth int
}

// DrawPredicate returns a predicate with up to four levels, and so at most 27 comparisons.
func (g Generator) DrawPredicate() *genpinv1.Predicate { return g.drawNode(g.Random.IntN(4)) }

func (g Generator) drawNode(maxHeight int) *genpinv1.Predicate {
	if maxHeight == 0 {
		return g.drawComparison()
	}
	operands := make([]*genpinv1.Predicate, 1+g.Random.IntN(3))
	for index := range operands {
		operands[index] = g.drawNode(g.Random.IntN(maxHeight))
	}
	switch g.Random.IntN(3) {
	case 0:
		return &genpinv1.Predicate{AllOf: operands}
	case 1:
		return &genpinv1.Predicate{AnyOf: operands}
	}
	return &genpinv1.Predicate{NoneOf: operands}
}

func (g Generator) drawComparison() *genpinv1.Predicate {
	random := g.Random
	if g.Label != "" && random.IntN(6) == 0 {
		return &genpinv1.Predicate{
			Label: g.Label, Operator: genpinv1.Operator_OPERATOR_EQUAL, Values: []string{fmt.Sprint(random.IntN(4)), "absent"},
		}
	}
	valueType := drawType(random)
	comparison := &genpinv1.Predicate{Property: propertyNames[valueType], Operator: genpinv1.Operator(max(random.IntN(7), 1))}
	if random.IntN(6) == 0 {
		comparison.Property = pickElement(random, propertyNames[drawType(random)], "absent")
	}
	if comparison.Operator == genpinv1.Operator_OPERATOR_EXISTS {
		return comparison
	}
	comparison.Type = valueType
	if g.WalkDepth > 0 && random.IntN(3) == 0 {
		comparison.FromWalk = &genpinv1.WalkProperty{Hop: uint32(random.IntN(g.WalkDepth)), Property: propertyNames[valueType]}
		return comparison
	}
	operandCount := 1
	if comparison.Operator == genpinv1.Operator_OPERATOR_EQUAL {
		operandCount = random.IntN(6)
	}
	for range operandCount {
		comparison.Values = append(comparison.Values, drawOperand(random, valueType))
	}
	return comparison
}

// DrawHopFilters returns filters for some of hopCount hops.
func DrawHopFilters(random *rand.Rand, hopCount int) (filters []*genpinv1.HopFilter) {
	generator := Generator{Random: random}
	for hop := 1; hop <= hopCount; hop++ {
		filter := &genpinv1.HopFilter{Hop: uint32(hop)}
		if random.IntN(3) == 0 {
			filter.Edge = generator.DrawPredicate()
		}
		if random.IntN(2) == 0 {
			filter.Node = generator.DrawPredicate()
		}
		if filter.Edge != nil || filter.Node != nil {
			filters = append(filters, filter)
		}
	}
	return filters
}

// MatchStep reports whether a step of hop with these properties passes filters.
func MatchStep(filters []*genpinv1.HopFilter, hop int, edge, node *structpb.Struct) bool {
	for _, filter := range filters {
		if int(filter.Hop) == hop {
			return Match(filter.Edge, Item{Properties: edge}) && Match(filter.Node, Item{Properties: node})
		}
	}
	return true
}
