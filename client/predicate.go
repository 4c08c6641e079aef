package client

import (
	"encoding/json"
	"reflect"
	"strconv"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/values"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// Operand is a value that a property can be compared with. Its Go type decides the comparison's type: text, number or time.
// A json.Number is a number.
type Operand interface {
	~string | ~bool | ~int | ~int32 | ~int64 | ~uint | ~uint32 | ~uint64 | ~float32 | ~float64 | time.Time
}

// AllOf holds if all operands do. It needs at least one, as do AnyOf and NoneOf.
func AllOf(operands ...*genpinv1.Predicate) *genpinv1.Predicate {
	return &genpinv1.Predicate{AllOf: operands}
}

// AnyOf holds if any of operands does.
func AnyOf(operands ...*genpinv1.Predicate) *genpinv1.Predicate {
	return &genpinv1.Predicate{AnyOf: operands}
}

// NoneOf holds if none of operands does. With one operand it is its negation.
func NoneOf(operands ...*genpinv1.Predicate) *genpinv1.Predicate {
	return &genpinv1.Predicate{NoneOf: operands}
}

// Exists holds if property is present and not null.
func Exists(property string) *genpinv1.Predicate {
	return &genpinv1.Predicate{Property: property, Operator: genpinv1.Operator_OPERATOR_EXISTS}
}

// Equal holds if property equals any of values.
func Equal[Value Operand](property string, values ...Value) *genpinv1.Predicate {
	return newComparison(property, genpinv1.Operator_OPERATOR_EQUAL, values...)
}

// LessThan holds if property < value.
func LessThan[Value Operand](property string, value Value) *genpinv1.Predicate {
	return newComparison(property, genpinv1.Operator_OPERATOR_LESS_THAN, value)
}

// AtMost holds if property <= value.
func AtMost[Value Operand](property string, value Value) *genpinv1.Predicate {
	return newComparison(property, genpinv1.Operator_OPERATOR_AT_MOST, value)
}

// GreaterThan holds if property > value.
func GreaterThan[Value Operand](property string, value Value) *genpinv1.Predicate {
	return newComparison(property, genpinv1.Operator_OPERATOR_GREATER_THAN, value)
}

// AtLeast holds if property >= value.
func AtLeast[Value Operand](property string, value Value) *genpinv1.Predicate {
	return newComparison(property, genpinv1.Operator_OPERATOR_AT_LEAST, value)
}

// EqualFromWalk holds for a document whose property has the text of walkProperty of any node at hop. Set Operator and
// Type of the result for another comparison.
func EqualFromWalk(property string, hop uint32, walkProperty string) *genpinv1.Predicate {
	comparison := Equal[string](property)
	comparison.FromWalk = &genpinv1.WalkProperty{Hop: hop, Property: walkProperty}
	return comparison
}

// HasLabel holds for a document with the label "name=value" for any of values.
func HasLabel(name string, values ...string) *genpinv1.Predicate {
	return &genpinv1.Predicate{Label: name, Operator: genpinv1.Operator_OPERATOR_EQUAL, Values: values}
}

func newComparison[Value Operand](property string, operator genpinv1.Operator, values ...Value) *genpinv1.Predicate {
	comparison := &genpinv1.Predicate{Property: property, Operator: operator}
	for _, value := range values {
		var text string
		text, comparison.Type = formatOperand(reflect.ValueOf(value))
		comparison.Values = append(comparison.Values, text)
	}
	return comparison
}

// formatOperand ignores a String method, so that a named type is compared by the value that it is stored as.
func formatOperand(value reflect.Value) (string, genpinv1.ValueType) {
	const number = genpinv1.ValueType_VALUE_TYPE_NUMBER
	switch {
	case value.CanInt():
		return strconv.FormatInt(value.Int(), 10), number
	case value.CanUint():
		return strconv.FormatUint(value.Uint(), 10), number
	case value.CanFloat():
		return strconv.FormatFloat(value.Float(), 'g', -1, value.Type().Bits()), number
	case value.Type() == reflect.TypeFor[json.Number]():
		return value.String(), number
	case value.Kind() == reflect.Bool:
		return strconv.FormatBool(value.Bool()), genpinv1.ValueType_VALUE_TYPE_TEXT
	case value.Kind() == reflect.String:
		return value.String(), genpinv1.ValueType_VALUE_TYPE_TEXT
	}
	return values.FormatTime(value.Interface().(time.Time)), genpinv1.ValueType_VALUE_TYPE_TIME
}

// requireAppliedPredicates returns callback or, if request has a predicate, a reverse hop or a vector_name, one that
// refuses the answer of a gateway that has ignored it.
func requireAppliedPredicates(request *genpinv1.GetContextRequest, callback EncodedReadCallback) EncodedReadCallback {
	isPlainWalk := len(request.GetWalk().GetFilters()) == 0 && len(request.GetWalk().GetReverseHops()) == 0
	query := request.GetDocuments()
	isPlainSearch := query.GetPredicate() == nil && query.GetVectorName() == "" && query.GetText() == ""
	if isPlainWalk && isPlainSearch {
		return callback
	}
	return func(encodedResponse []byte, err error) {
		isApplied := false
		for fields := (wire.Reader{Rest: encodedResponse}); fields.Next(); {
			isApplied = isApplied || fields.Number == fieldnumber.GetContextResponseHasAppliedPredicates && fields.Integer != 0
		}
		if err == nil && !isApplied {
			callback(nil, apierror.New(apierror.UpgradeIncomplete,
				"the gateway has ignored the request's predicates, reverse hops, vector_name or text; upgrade every gateway"))
			return
		}
		callback(encodedResponse, err)
	}
}
