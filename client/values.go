package client

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"strconv"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/jsoninput"
	"github.com/bilmora/genpin/internal/values"
)

// maxFloat32Integer is the magnitude up to which a float32 holds every integer.
const maxFloat32Integer = 1 << 24

// NewProperties returns the properties of a node or edge for a map or struct, through its encoding/json form. Unlike
// structpb.NewStruct, it refuses a number that would be rounded, such as an int64 above 2^53.
func NewProperties(object any) (*structpb.Struct, error) {
	properties := &structpb.Struct{}
	if err := convertThroughJSON(object, properties); err != nil {
		return nil, fmt.Errorf("properties: %w", err)
	}
	return properties, nil
}

// NewFeatureValues returns PutFeatures.values. An integer of any size and a json.Number keep their value, or the
// append fails; a float is rounded to the type of its column. A type with MarshalJSON or MarshalText has the value that it writes.
func NewFeatureValues(valueByColumn map[string]any) (*structpb.Struct, error) {
	converted := make(map[string]any, len(valueByColumn))
	for column, value := range valueByColumn {
		converted[column] = value
		value = unwrapFloat(dereferenceValue(value))
		if hasMarshaler(value) {
			if integer := marshalInteger(value); needsDecimalString(integer) {
				converted[column] = formatDecimal(integer)
			}
		} else if needsDecimalString(value) {
			converted[column] = formatDecimal(value)
		} else if number := reflect.ValueOf(value); isLargeFloat32Integer(number) {
			converted[column] = number.Float()
		} else if number.Kind() == reflect.Float64 && math.Abs(number.Float()) > values.MaxExactInteger {
			// Without an exponent, it would count as an integer that must be exact.
			converted[column] = json.Number(strconv.FormatFloat(number.Float(), 'e', -1, 64))
		}
	}
	featureValues := &structpb.Struct{}
	if err := convertThroughJSON(converted, featureValues); err != nil {
		return nil, fmt.Errorf("values: %w", err)
	}
	return featureValues, nil
}

func hasMarshaler(value any) bool {
	switch value.(type) {
	case json.Marshaler, encoding.TextMarshaler:
		return true
	}
	return false
}

// unwrapFloat returns the plain float that the marshaler of value writes, as that of a nullable float does, and otherwise value.
func unwrapFloat(value any) any {
	if !hasMarshaler(value) {
		return value
	}
	number := findFloat(reflect.Indirect(reflect.ValueOf(value)))
	if !number.IsValid() {
		return value
	}
	encoded, _ := json.Marshal(value) // convertThroughJSON reports an error
	written, err := strconv.ParseFloat(string(encoded), number.Type().Bits())
	switch {
	case err != nil || written != number.Float():
		return value
	case number.Kind() == reflect.Float32:
		return float32(written)
	}
	return written
}

// findFloat returns value if it is a float, or else the first float in its fields, or else the zero Value.
func findFloat(value reflect.Value) reflect.Value {
	if value.CanFloat() {
		return value
	}
	if value.Kind() == reflect.Struct {
		for index := range value.NumField() {
			if number := findFloat(value.Field(index)); number.IsValid() {
				return number
			}
		}
	}
	return reflect.Value{}
}

// marshalInteger returns the JSON form of value if that is an integer and value is no float, and otherwise nil.
func marshalInteger(value any) *big.Int {
	encoded, err := json.Marshal(value)
	if err != nil || reflect.Indirect(reflect.ValueOf(value)).CanFloat() {
		return nil
	}
	integer, _ := new(big.Int).SetString(string(encoded), 10)
	return integer
}

// dereferenceValue follows the pointers of value up to a marshaler. It ends in a cycle, which the JSON encoder then refuses.
func dereferenceValue(value any) any {
	const maxPointerDepth = 16
	for range maxPointerDepth {
		pointer := reflect.ValueOf(value)
		if hasMarshaler(value) || pointer.Kind() != reflect.Pointer || pointer.IsNil() {
			break
		}
		value = pointer.Elem().Interface()
	}
	return value
}

// needsDecimalString reports whether value is an exact number that some type of column could round.
func needsDecimalString(value any) bool {
	if integer, isBig := value.(*big.Int); isBig {
		return integer != nil && integer.CmpAbs(big.NewInt(maxFloat32Integer)) > 0
	}
	_, isDecimal := value.(json.Number)
	number := reflect.ValueOf(value)
	return isDecimal || number.CanInt() && (number.Int() > maxFloat32Integer || number.Int() < -maxFloat32Integer) ||
		number.CanUint() && number.Uint() > maxFloat32Integer
}

// isLargeFloat32Integer reports whether the JSON form of number can be another integer that an int64 column accepts.
func isLargeFloat32Integer(number reflect.Value) bool {
	return number.Kind() == reflect.Float32 && math.Abs(number.Float()) > maxFloat32Integer && math.Abs(number.Float()) <= values.MaxExactInteger
}

// formatDecimal ignores a String method, such as that of time.Duration.
func formatDecimal(value any) string {
	if decimal, isDecimal := value.(json.Number); isDecimal {
		return decimal.String()
	}
	return fmt.Sprintf("%d", value)
}

// ListLabelValues returns the texts that a filter from a walk takes from value as a property. Use them in labels and
// in LabelFilter.values.
func ListLabelValues(value any) ([]string, error) {
	var property structpb.Value
	if err := convertThroughJSON(value, &property); err != nil {
		return nil, fmt.Errorf("label value: %w", err)
	}
	encoded, err := proto.Marshal(&property)
	var texts []string
	values.VisitTexts(encoded, func(text []byte) { texts = append(texts, string(text)) })
	return texts, err
}

func convertThroughJSON(value any, message proto.Message) error {
	encoded, err := json.Marshal(value)
	// The encoder writes this escape for invalid UTF-8, and writes a real U+FFFD as it is.
	if err == nil && bytes.Contains(bytes.ReplaceAll(encoded, []byte(`\\`), nil), []byte(`\ufffd`)) {
		err = errors.New("a string is not UTF-8")
	}
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "%v", err)
	}
	if err := jsoninput.Unmarshal(encoded, message); err != nil {
		return apierror.FromError(err)
	}
	return nil
}
