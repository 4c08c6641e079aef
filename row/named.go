package row

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/values"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// maxExactInteger is the magnitude up to which a JSON number holds every integer, and no rounded one.
const maxExactInteger = values.MaxExactInteger - 1

// ParseCell converts a JSON value to a cell of columnType. The error says what was expected.
func ParseCell(columnType genpinv1.ColumnType, value *structpb.Value) (Cell, error) {
	if _, isNull := value.GetKind().(*structpb.Value_NullValue); isNull {
		return Cell{State: Null}, nil
	}
	number, isNumber := value.GetKind().(*structpb.Value_NumberValue)
	text, isString := value.GetKind().(*structpb.Value_StringValue)
	switch columnType {
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT32:
		if isString {
			return parseDecimalCell(text.StringValue, 32)
		}
		if isNumber && checkFinite(float64(float32(number.NumberValue))) == nil {
			return Cell{State: Present, Float: number.NumberValue}, nil
		}
		return Cell{}, errors.New("expected a finite number in the range of float32")
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT64:
		if isString {
			return parseDecimalCell(text.StringValue, 64)
		}
		if isNumber && checkFinite(number.NumberValue) == nil {
			return Cell{State: Present, Float: number.NumberValue}, nil
		}
		return Cell{}, errors.New("expected a finite number")
	case genpinv1.ColumnType_COLUMN_TYPE_INT64:
		if isNumber && math.Abs(number.NumberValue) <= maxExactInteger && number.NumberValue == math.Trunc(number.NumberValue) {
			return Cell{State: Present, Int: int64(number.NumberValue)}, nil
		}
		if integer, err := strconv.ParseInt(value.GetStringValue(), 10, 64); err == nil {
			return Cell{State: Present, Int: integer}, nil
		}
		return Cell{}, errors.New("expected an integer; write one of magnitude 2^53 or more as a decimal string")
	case genpinv1.ColumnType_COLUMN_TYPE_BOOL:
		if boolean, isBool := value.GetKind().(*structpb.Value_BoolValue); isBool {
			return Cell{State: Present, Bool: boolean.BoolValue}, nil
		}
		return Cell{}, errors.New("expected true or false")
	default:
		if isString && utf8.ValidString(text.StringValue) {
			return Cell{State: Present, String: text.StringValue}, nil
		}
		return Cell{}, errors.New("expected a UTF-8 string")
	}
}

// parseDecimalCell converts a decimal string, which unlike a number is never rounded.
func parseDecimalCell(text string, bitSize int) (Cell, error) {
	if decimal, err := values.ParseDecimal(text); err == nil {
		if number, isExact := decimal.ToFloat(bitSize); isExact {
			return Cell{State: Present, Float: number}, nil
		}
	}
	return Cell{}, fmt.Errorf("expected a number, or a decimal string that a float%d holds exactly", bitSize)
}

// AppendNamed appends the encoded google.protobuf.Struct of cells, which Decode returned for columns: column names
// and JSON values. Missing columns have no entry.
func AppendNamed(destination []byte, columns []*genpinv1.Column, cells []Cell) []byte {
	for i := range cells {
		if cells[i].State == Missing {
			continue
		}
		var entryStart, valueStart int
		destination, entryStart = wire.BeginField(destination, fieldnumber.StructFields)
		destination = wire.AppendBytes(destination, fieldnumber.FieldsEntryKey, columns[i].Name)
		destination, valueStart = wire.BeginField(destination, fieldnumber.FieldsEntryValue)
		destination = wire.EndField(wire.EndField(appendValue(destination, columns[i].Type, &cells[i]), valueStart), entryStart)
	}
	return destination
}

// appendValue appends the fields of a google.protobuf.Value.
func appendValue(destination []byte, columnType genpinv1.ColumnType, cell *Cell) []byte {
	if cell.State == Null {
		return protowire.AppendVarint(protowire.AppendTag(destination, fieldnumber.ValueNullValue, protowire.VarintType), 0)
	}
	number := cell.Float
	switch columnType {
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT32:
		number = values.WidenFloat32(float32(number))
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT64:
	case genpinv1.ColumnType_COLUMN_TYPE_INT64:
		if cell.Int > maxExactInteger || cell.Int < -maxExactInteger {
			return wire.AppendBytes(destination, fieldnumber.ValueStringValue, strconv.FormatInt(cell.Int, 10))
		}
		number = float64(cell.Int)
	case genpinv1.ColumnType_COLUMN_TYPE_BOOL:
		return protowire.AppendVarint(protowire.AppendTag(destination, fieldnumber.ValueBoolValue, protowire.VarintType), protowire.EncodeBool(cell.Bool))
	default:
		return wire.AppendBytes(destination, fieldnumber.ValueStringValue, cell.String)
	}
	return protowire.AppendFixed64(protowire.AppendTag(destination, fieldnumber.ValueNumberValue, protowire.Fixed64Type), math.Float64bits(number))
}

// AppendJSON appends the JSON form of what AppendNamed appends.
func AppendJSON(destination []byte, columns []*genpinv1.Column, cells []Cell) []byte {
	separator := byte('{')
	for i := range cells {
		if cells[i].State == Missing {
			continue
		}
		destination = append(wire.AppendJSONString(append(destination, separator), []byte(columns[i].Name)), ':')
		destination = appendJSONValue(destination, columns[i].Type, &cells[i])
		separator = ','
	}
	if separator == '{' {
		destination = append(destination, separator)
	}
	return append(destination, '}')
}

func appendJSONValue(destination []byte, columnType genpinv1.ColumnType, cell *Cell) []byte {
	if cell.State == Null {
		return append(destination, "null"...)
	}
	switch columnType {
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT32:
		return values.AppendFloat32(destination, float32(cell.Float))
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT64:
		return wire.AppendJSONNumber(destination, cell.Float, 64)
	case genpinv1.ColumnType_COLUMN_TYPE_INT64:
		if cell.Int > maxExactInteger || cell.Int < -maxExactInteger {
			return append(strconv.AppendInt(append(destination, '"'), cell.Int, 10), '"')
		}
		return strconv.AppendInt(destination, cell.Int, 10)
	case genpinv1.ColumnType_COLUMN_TYPE_BOOL:
		return strconv.AppendBool(destination, cell.Bool)
	}
	return wire.AppendJSONString(destination, []byte(cell.String))
}
