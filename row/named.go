package row

import (
	"errors"
	"math"
	"strconv"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wire"
)

// maxExactInteger is the magnitude up to which a JSON number holds every integer, and no rounded one.
const maxExactInteger = 1<<53 - 1

// ParseCell converts a JSON value to a cell of columnType. The error says what was expected.
func ParseCell(columnType genpinv1.ColumnType, value *structpb.Value) (Cell, error) {
	if _, isNull := value.GetKind().(*structpb.Value_NullValue); isNull {
		return Cell{State: Null}, nil
	}
	number, isNumber := value.GetKind().(*structpb.Value_NumberValue)
	text, isString := value.GetKind().(*structpb.Value_StringValue)
	switch columnType {
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT32:
		if isNumber && checkFinite(float64(float32(number.NumberValue))) == nil {
			return Cell{State: Present, Float: number.NumberValue}, nil
		}
		return Cell{}, errors.New("expected a finite number in the range of float32")
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT64:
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

// AppendNamed appends the encoded google.protobuf.Struct of cells, which Decode returned for columns: column names
// and JSON values. Missing columns have no entry.
func AppendNamed(destination []byte, columns []*genpinv1.Column, cells []Cell) []byte {
	for i := range cells {
		if cells[i].State == Missing {
			continue
		}
		var entryStart, valueStart int
		destination, entryStart = wire.BeginField(destination, 1)
		destination, valueStart = wire.BeginField(wire.AppendBytes(destination, 1, columns[i].Name), 2)
		destination = wire.EndField(wire.EndField(appendValue(destination, columns[i].Type, &cells[i]), valueStart), entryStart)
	}
	return destination
}

// appendValue appends the fields of a google.protobuf.Value.
func appendValue(destination []byte, columnType genpinv1.ColumnType, cell *Cell) []byte {
	if cell.State == Null {
		return protowire.AppendVarint(protowire.AppendTag(destination, wire.ValueNull, protowire.VarintType), 0)
	}
	number := cell.Float
	switch columnType {
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT32:
		number = widenFloat32(number)
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT64:
	case genpinv1.ColumnType_COLUMN_TYPE_INT64:
		if cell.Int > maxExactInteger || cell.Int < -maxExactInteger {
			return wire.AppendBytes(destination, wire.ValueString, strconv.FormatInt(cell.Int, 10))
		}
		number = float64(cell.Int)
	case genpinv1.ColumnType_COLUMN_TYPE_BOOL:
		return protowire.AppendVarint(protowire.AppendTag(destination, wire.ValueBool, protowire.VarintType), protowire.EncodeBool(cell.Bool))
	default:
		return wire.AppendBytes(destination, wire.ValueString, cell.String)
	}
	return protowire.AppendFixed64(protowire.AppendTag(destination, wire.ValueNumber, protowire.Fixed64Type), math.Float64bits(number))
}

// widenFloat32 returns the float64 of the shortest decimal that identifies a float32, so that
// 0.1 is read back as 0.1 and not as 0.10000000149011612. The result rounds to the same float32.
func widenFloat32(value float64) float64 {
	var buffer [32]byte
	shortest, err := strconv.ParseFloat(string(strconv.AppendFloat(buffer[:0], value, 'g', -1, 32)), 64)
	if err != nil || float32(shortest) != float32(value) {
		return value
	}
	return shortest
}
