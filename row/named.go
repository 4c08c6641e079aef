package row

import (
	"errors"
	"math"
	"strconv"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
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

// DecodeNamed converts a packed row to column names and JSON values. Missing columns have no entry.
func DecodeNamed(columns []*genpinv1.Column, packed []byte) (*structpb.Struct, error) {
	cells, err := Decode(nil, columns, packed)
	if err != nil {
		return nil, err
	}
	fields := make(map[string]*structpb.Value, len(cells))
	for i := range cells {
		if cells[i].State != Missing {
			fields[columns[i].Name] = formatCell(columns[i].Type, &cells[i])
		}
	}
	return &structpb.Struct{Fields: fields}, nil
}

func formatCell(columnType genpinv1.ColumnType, cell *Cell) *structpb.Value {
	if cell.State == Null {
		return structpb.NewNullValue()
	}
	switch columnType {
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT32:
		return structpb.NewNumberValue(widenFloat32(cell.Float))
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT64:
		return structpb.NewNumberValue(cell.Float)
	case genpinv1.ColumnType_COLUMN_TYPE_INT64:
		if cell.Int > maxExactInteger || cell.Int < -maxExactInteger {
			return structpb.NewStringValue(strconv.FormatInt(cell.Int, 10))
		}
		return structpb.NewNumberValue(float64(cell.Int))
	case genpinv1.ColumnType_COLUMN_TYPE_BOOL:
		return structpb.NewBoolValue(cell.Bool)
	default:
		return structpb.NewStringValue(cell.String)
	}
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
