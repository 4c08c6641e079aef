// Package predicatetest has a naive evaluator of predicates, and draws random predicates and properties.
//
// The evaluator shares no code with the product. It follows docs/api.md literally: it compares every value of a property
// with every operand, numbers as fractions and times as the standard library parses them.
package predicatetest

import (
	"encoding/json"
	"math/big"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// Item is an edge, a node or a document.
type Item struct {
	Labels     []string
	Properties *structpb.Struct
	// WalkNodes has the properties of the walk's nodes at each hop, for from_walk.
	WalkNodes map[uint32][]*structpb.Struct
}

// Match reports whether item matches a valid predicate. Everything matches nil.
func Match(predicate *genpinv1.Predicate, item Item) bool {
	matches := func(operand *genpinv1.Predicate) bool { return Match(operand, item) }
	switch {
	case predicate == nil:
		return true
	case len(predicate.AllOf) > 0:
		return !slices.ContainsFunc(predicate.AllOf, func(operand *genpinv1.Predicate) bool { return !matches(operand) })
	case len(predicate.AnyOf) > 0:
		return slices.ContainsFunc(predicate.AnyOf, matches)
	case len(predicate.NoneOf) > 0:
		return !slices.ContainsFunc(predicate.NoneOf, matches)
	}
	value := item.Properties.GetFields()[predicate.Property]
	if predicate.Operator == genpinv1.Operator_OPERATOR_EXISTS {
		return value.AsInterface() != nil
	}
	operands := slices.Clone(predicate.Values)
	if source := predicate.FromWalk; source != nil {
		for _, properties := range item.WalkNodes[source.Hop] {
			operands = append(operands, listTexts(properties.GetFields()[source.Property])...)
		}
	}
	for _, operand := range operands {
		satisfies := func(text string) bool { return compare(predicate, text, operand) }
		if predicate.Label != "" && slices.Contains(item.Labels, predicate.Label+"="+operand) {
			return true
		}
		if predicate.Label == "" && slices.ContainsFunc(listTexts(value), satisfies) {
			return true
		}
	}
	return false
}

func listTexts(value *structpb.Value) (texts []string) {
	switch content := value.AsInterface().(type) {
	case string:
		return []string{content}
	case float64, bool:
		// The standard library writes a number as RFC 8785 does, except for negative zero.
		encoded, _ := json.Marshal(content)
		if string(encoded) == "-0" {
			return []string{"0"}
		}
		return []string{string(encoded)}
	}
	for _, element := range value.GetListValue().GetValues() {
		texts = append(texts, listTexts(element)...)
	}
	return texts
}

func compare(comparison *genpinv1.Predicate, text, operand string) bool {
	order := strings.Compare(text, operand)
	if comparison.Type > genpinv1.ValueType_VALUE_TYPE_TEXT {
		parse := parseNumber
		if comparison.Type == genpinv1.ValueType_VALUE_TYPE_TIME {
			parse = parseTime
		}
		left := parse(text)
		right := parse(operand)
		if left == nil || right == nil {
			return false
		}
		order = left.Cmp(right)
	}
	switch comparison.Operator {
	case genpinv1.Operator_OPERATOR_LESS_THAN:
		return order < 0
	case genpinv1.Operator_OPERATOR_AT_MOST:
		return order <= 0
	case genpinv1.Operator_OPERATOR_GREATER_THAN:
		return order > 0
	case genpinv1.Operator_OPERATOR_AT_LEAST:
		return order >= 0
	}
	return order == 0
}

// parseNumber returns nil unless text is a JSON number.
func parseNumber(text string) *big.Rat {
	if !json.Valid([]byte(text)) {
		return nil
	}
	number, _ := new(big.Rat).SetString(text)
	return number
}

var timeLayouts = []string{
	time.DateOnly, time.DateTime, time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", "2006-01-02 15:04:05Z07",
	"2006-01-02 15:04:05Z07:00",
}

// parseTime returns the seconds since 1970, or nil unless text is a time in a form that DrawProperties uses.
func parseTime(text string) *big.Rat {
	switch text {
	case "infinity":
		return big.NewRat(1<<62, 1)
	case "-infinity":
		return big.NewRat(-1<<62, 1)
	}
	for _, layout := range timeLayouts {
		if instant, err := time.Parse(layout, text); err == nil {
			return new(big.Rat).Add(big.NewRat(instant.Unix(), 1), big.NewRat(int64(instant.Nanosecond()), 1e9))
		}
	}
	return nil
}
