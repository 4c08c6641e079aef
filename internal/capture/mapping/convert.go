package mapping

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/jsoninput"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/values"
	"github.com/bilmora/genpin/row"
)

// errInvalidJSON lists the causes, because the parser's message quotes the value.
var errInvalidJSON = fmt.Errorf("the JSON value has a number that is out of range or that a float64 would round, a repeated key, "+
	"an invalid escape, more than %d levels of nesting or more than %d bytes", limits.MaxPropertyDepth, limits.MaxValueBytes)

func parseCell(bound field, sourceType Type, text []byte) (cell row.Cell, err error) {
	cell.State = row.Present
	switch bound.featureType {
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT32:
		cell.Float, err = parseFloatCell(bound, sourceType, text, 32)
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT64:
		cell.Float, err = parseFloatCell(bound, sourceType, text, 64)
	case genpinv1.ColumnType_COLUMN_TYPE_INT64:
		cell.Int, err = parseIntegerCell(sourceType, text)
	case genpinv1.ColumnType_COLUMN_TYPE_BOOL:
		if cell.Bool, err = strconv.ParseBool(string(text)); err != nil {
			err = errors.New("the value is not a boolean")
		}
	default:
		cell.String = formatStringCell(sourceType, text)
	}
	if err != nil {
		return row.Cell{}, err
	}
	return cell, nil
}

// formatStringCell gives a float the same text from every source.
func formatStringCell(sourceType Type, text []byte) string {
	if bitSize := sourceType.Kind.getFloatBitSize(); bitSize != 0 && !sourceType.IsArray {
		if number, err := values.ParseFloat(text, bitSize); err == nil {
			text = values.AppendFloatText(nil, number, bitSize)
		}
	}
	return string(text)
}

// parseFloatCell rounds only a fraction, and only if the mapping file declares the feature's type.
func parseFloatCell(bound field, sourceType Type, text []byte, bitSize int) (float64, error) {
	number, err := values.ParseFloat(text, bitSize)
	if err != nil {
		return 0, err
	}
	if sourceBitSize := sourceType.Kind.getFloatBitSize(); sourceBitSize != 0 {
		mayRound := sourceBitSize < bitSize || bound.isTypeDeclared || bound.isTypeAdopted
		if sourceBitSize == bitSize || mayRound && math.Abs(number) < values.MaxExactFloat32Integer {
			return number, nil
		}
		// The text of a large float is not its value: the real 1073741824 is printed as 1.0737418e+09.
		sourceNumber, err := values.ParseFloat(text, sourceBitSize)
		if err != nil || sourceBitSize < bitSize || sourceNumber == number {
			return sourceNumber, err
		}
		text = []byte(values.NewDecimal(sourceNumber, sourceBitSize).String())
	}
	holdsEveryInteger := math.Abs(number) < values.MaxExactFloat32Integer ||
		bitSize == 64 && math.Abs(number) < values.MaxExactInteger
	if bound.isTypeDeclared && sourceType.Kind.isNumber() && holdsEveryInteger {
		return number, nil
	}
	decimal, err := values.ParseDecimal(strings.TrimPrefix(string(text), "+"))
	if err != nil {
		return 0, err
	}
	switch _, isExact := decimal.ToFloat(bitSize); {
	case isExact:
		return number, nil
	case decimal.IsInteger():
		return 0, fmt.Errorf(`a float%d would round the integer; set "types: {COLUMN: string}" or int64 to keep it`, bitSize)
	case !bound.isTypeDeclared:
		return 0, fmt.Errorf(`a float%[1]d would round the number; set "types: {COLUMN: string}" to keep it, or float%[1]d to round it`, bitSize)
	}
	return number, nil
}

func parseIntegerCell(sourceType Type, text []byte) (int64, error) {
	integer, err := strconv.ParseInt(string(text), 10, 64)
	if err == nil {
		return integer, nil
	}
	// The decimal of a large float is not its value.
	decimal, isFinite := parseDecimal(sourceType.Kind, string(text))
	integer, isExact := decimal.ToInt64()
	isLargeFloat := sourceType.Kind == Float32 && int64(float32(integer)) != integer || sourceType.Kind == Float64 && math.Abs(float64(integer)) > values.MaxExactInteger
	if !isFinite || !isExact || isLargeFloat {
		return 0, errors.New("the value is not a 64-bit integer")
	}
	return integer, nil
}

func parseProperty(column Column, text []byte) (*structpb.Value, error) {
	if !column.Type.IsArray {
		return parseScalarProperty(column, string(text))
	}
	array, err := column.Decoder.ParseArray(column.Type, text)
	if err != nil {
		return nil, err
	}
	elements := make([]*structpb.Value, len(array.Elements))
	for index, element := range array.Elements {
		if element == nil {
			elements[index] = structpb.NewNullValue()
		} else if elements[index], err = parseScalarProperty(column, *element); err != nil {
			return nil, err
		}
	}
	if array.HasOtherLowerBound {
		return nil, errors.New("the array's indexes do not start at 1, which a list cannot show")
	}
	for index, length := range slices.Backward(array.Lengths) {
		if index > 0 {
			elements = groupElements(elements, length)
		}
	}
	return structpb.NewListValue(&structpb.ListValue{Values: elements}), nil
}

func groupElements(elements []*structpb.Value, length int) (lists []*structpb.Value) {
	for group := range slices.Chunk(elements, length) {
		lists = append(lists, structpb.NewListValue(&structpb.ListValue{Values: group}))
	}
	return lists
}

func isTrue(text string) bool { return text == "t" || text == "true" }

func parseScalarProperty(column Column, text string) (*structpb.Value, error) {
	kind := column.Type.Kind
	switch {
	case kind == Bool:
		return structpb.NewBoolValue(isTrue(text)), nil
	case kind == JSON || kind == Vector:
		value := &structpb.Value{}
		if jsoninput.Unmarshal([]byte(text), value) != nil {
			return nil, errInvalidJSON
		}
		return value, nil
	case !kind.isNumber():
		normalized, err := normalizeText(column, text)
		return structpb.NewStringValue(normalized), err
	}
	decimal, isFinite := parseDecimal(kind, text)
	switch {
	case !isFinite:
		return nil, values.ErrNotFinite
	case kind == Integer || kind == Numeric:
		return decimal.ToProperty(), nil
	}
	number, err := decimal.ToNumber()
	return structpb.NewNumberValue(number), err
}

// listLabelValues returns the texts that values.VisitTexts finds in the property of the same value.
func listLabelValues(column Column, text []byte) (labelValues []string, err error) {
	if !column.Type.IsArray {
		return appendLabelValues(nil, column, string(text))
	}
	array, err := column.Decoder.ParseArray(column.Type, text)
	for _, element := range array.Elements {
		if err == nil && element != nil {
			labelValues, err = appendLabelValues(labelValues, column, *element)
		}
	}
	return labelValues, err
}

func appendLabelValues(labelValues []string, column Column, text string) ([]string, error) {
	switch column.Type.Kind {
	case Bool:
		return append(labelValues, strconv.FormatBool(isTrue(text))), nil
	case JSON, Vector:
		return appendJSONLabelValues(labelValues, text)
	}
	if decimal, isFinite := parseDecimal(column.Type.Kind, text); isFinite {
		return append(labelValues, decimal.FormatLabel()), nil
	}
	normalized, err := normalizeText(column, text)
	return append(labelValues, normalized), err
}

func appendJSONLabelValues(labelValues []string, text string) ([]string, error) {
	decoder := jsontext.NewDecoder(bytes.NewBufferString(text))
	for {
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return labelValues, nil
		}
		if err != nil {
			return nil, errInvalidJSON
		}
		switch token.Kind() {
		case '{':
			return nil, errors.New("the JSON value has an object, which no filter from a walk could match as a label")
		case '0':
			decimal, err := values.ParseDecimal(token.String())
			if err != nil {
				return nil, err
			}
			labelValues = append(labelValues, decimal.FormatLabel())
		case '"', 't', 'f':
			labelValues = append(labelValues, token.String())
		}
	}
}
