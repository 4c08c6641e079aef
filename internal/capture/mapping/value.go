package mapping

import (
	"bytes"
	"errors"
	"math"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/row"
)

// Kind is a class of source types that are converted alike.
type Kind uint8

// The kinds. Text covers every type that has no other kind.
const (
	Text Kind = iota
	Bool
	Integer
	Float32
	Float64
	JSON
	Vector
)

// Type is the type of a source column. Kind is that of the elements if IsArray is set.
type Type struct {
	Kind    Kind
	IsArray bool
}

// Column is a column of a source table.
type Column struct {
	Name string
	Type Type
	// TypeModifier is the dimension of a Vector, or negative.
	TypeModifier int32
	// IsIdentity is true if the source reports the column's old value when it changes.
	IsIdentity bool
}

// State says whether a Value has a text.
type State uint8

// The states. Unavailable is a value that the source did not send: an unchanged TOAST value in a new row, or a
// column outside the replica identity in an old row.
const (
	Null State = iota
	Present
	Unavailable
)

// Value is one column of one row, in PostgreSQL's text format.
type Value struct {
	State State
	Text  []byte
}

func (v Value) isEqual(other Value) bool {
	return v.State == other.State && v.State != Unavailable && bytes.Equal(v.Text, other.Text)
}

// maxExactInteger is the largest integer that a JSON number keeps exactly.
const maxExactInteger = 1 << 53

var (
	errNotFinite   = errors.New("the value is NaN, infinite, out of range or not a number")
	errUnavailable = errors.New("the value is an unchanged TOAST value, which the source sends only with REPLICA IDENTITY FULL")
)

func (t Type) getFeatureType() genpinv1.ColumnType {
	switch t {
	case Type{Kind: Bool}:
		return genpinv1.ColumnType_COLUMN_TYPE_BOOL
	case Type{Kind: Integer}:
		return genpinv1.ColumnType_COLUMN_TYPE_INT64
	case Type{Kind: Float32}:
		return genpinv1.ColumnType_COLUMN_TYPE_FLOAT32
	case Type{Kind: Float64}:
		return genpinv1.ColumnType_COLUMN_TYPE_FLOAT64
	}
	return genpinv1.ColumnType_COLUMN_TYPE_STRING
}

func parseFloat(text []byte, bitSize int) (float64, error) {
	number, err := strconv.ParseFloat(string(text), bitSize)
	if err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
		return 0, errNotFinite
	}
	return number, nil
}

func parseCell(columnType genpinv1.ColumnType, text []byte) (cell row.Cell, err error) {
	cell.State = row.Present
	switch columnType {
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT32:
		cell.Float, err = parseFloat(text, 32)
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT64:
		cell.Float, err = parseFloat(text, 64)
	case genpinv1.ColumnType_COLUMN_TYPE_INT64:
		if cell.Int, err = strconv.ParseInt(string(text), 10, 64); err != nil {
			err = errors.New("the value is not a 64-bit integer")
		}
	case genpinv1.ColumnType_COLUMN_TYPE_BOOL:
		if cell.Bool, err = strconv.ParseBool(string(text)); err != nil {
			err = errors.New("the value is not a boolean")
		}
	default:
		cell.String = string(text)
	}
	if err != nil {
		return row.Cell{}, err
	}
	return cell, nil
}

// splitValue returns the elements of an array, with nil for NULL, or text itself if valueType is not an array.
func splitValue(codecs *pgtype.Map, valueType Type, text []byte) ([]*string, error) {
	if !valueType.IsArray {
		return []*string{new(string(text))}, nil
	}
	var elements pgtype.FlatArray[*string]
	if codecs.Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, text, &elements) != nil {
		return nil, errors.New("the value is not an array with commas between its elements")
	}
	return elements, nil
}

func parseProperty(codecs *pgtype.Map, valueType Type, text []byte) (*structpb.Value, error) {
	if !valueType.IsArray {
		return parseScalarProperty(valueType.Kind, text)
	}
	elements, err := splitValue(codecs, valueType, text)
	if err != nil {
		return nil, err
	}
	list := &structpb.ListValue{Values: make([]*structpb.Value, len(elements))}
	for index, element := range elements {
		if element == nil {
			list.Values[index] = structpb.NewNullValue()
		} else if list.Values[index], err = parseScalarProperty(valueType.Kind, []byte(*element)); err != nil {
			return nil, err
		}
	}
	return structpb.NewListValue(list), nil
}

func parseScalarProperty(kind Kind, text []byte) (*structpb.Value, error) {
	switch kind {
	case Bool:
		return structpb.NewBoolValue(string(text) == "t"), nil
	case Integer:
		if number, err := strconv.ParseInt(string(text), 10, 64); err == nil && -maxExactInteger <= number && number <= maxExactInteger {
			return structpb.NewNumberValue(float64(number)), nil
		}
	case Float32, Float64:
		number, err := parseFloat(text, 64)
		return structpb.NewNumberValue(number), err
	case JSON, Vector:
		value := &structpb.Value{}
		if value.UnmarshalJSON(text) != nil {
			return nil, errors.New("the JSON value has a repeated key, a number that is out of range or an invalid escape")
		}
		return value, nil
	}
	return structpb.NewStringValue(string(text)), nil
}
