package mapping

import (
	"bytes"
	"errors"
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// Kind is a class of source types that are converted alike.
type Kind uint8

// The kinds. Text covers every type that has no other kind; its values are equal if their texts are.
const (
	Text Kind = iota
	Bool
	Integer
	Float32
	Float64
	JSON
	Vector
	Numeric
	Interval
	// Formatted is Text with a fixed syntax, such as a UUID or a date.
	Formatted
	// PaddedText ignores trailing spaces.
	PaddedText
	// CaselessText ignores the case of all letters, and ASCIICaselessText that of A to Z.
	CaselessText
	ASCIICaselessText
	// Opaque values can be equal although their texts differ, so they cannot be part of an id or label.
	Opaque
	// Untyped is the kind of a record's field of which only NULL has been seen.
	Untyped
)

var kindByTypeName = map[string]Kind{
	"bool": Bool, "int2": Integer, "int4": Integer, "int8": Integer, "oid": Integer,
	"float4": Float32, "float8": Float64, "numeric": Numeric, "interval": Interval,
	"json": JSON, "jsonb": JSON, "vector": Vector, "halfvec": Vector,
	"bpchar": PaddedText, "citext": CaselessText,
	"uuid": Formatted, "date": Formatted, "time": Formatted, "timestamp": Formatted, "timestamptz": Formatted, "macaddr": Formatted,
	"record": Opaque, "numrange": Opaque, "nummultirange": Opaque,
	"box": Opaque, "circle": Opaque, "line": Opaque, "lseg": Opaque, "path": Opaque,
}

// GetKind returns the kind of a type that is no domain or array. Besides the names in pg_type, it takes "record" for
// a composite or user-defined range type.
func GetKind(typeName string) Kind { return kindByTypeName[typeName] }

func (k Kind) isNumber() bool { return k == Integer || k == Float32 || k == Float64 || k == Numeric }

// getFloatBitSize returns 0 if k is not a float.
func (k Kind) getFloatBitSize() int {
	switch k {
	case Float32:
		return 32
	case Float64:
		return 64
	}
	return 0
}

// Type is the type of a source column. Kind is that of the elements if IsArray is set.
type Type struct {
	Kind    Kind
	IsArray bool
	// Delimiter separates the elements of an array, or is 0 if a comma does.
	Delimiter byte
	// IrregularLetters are the characters of a CaselessText whose lower case in the source is not that of unicode.ToLower.
	IrregularLetters string
}

// Column is a column of a source table.
type Column struct {
	Name string
	Type Type
	// TypeName is the name of the type, as GetKind takes it.
	TypeName string
	// TypeModifier is the dimension of a Vector, the precision and scale of a Numeric, or negative.
	TypeModifier int32
	// HasNondeterministicCollation is true if the source can consider different strings equal.
	HasNondeterministicCollation bool
	// Decoder is required if the type is an array.
	Decoder Decoder
	// IsSchemaless is true if only values have shown Type. A float feature may then round a fraction.
	IsSchemaless bool
	// HasMixedKinds is true if SetKinds gives some values another kind than others.
	HasMixedKinds bool
}

// Decoder parses the values whose text form only their source knows. It must be safe for concurrent use.
type Decoder interface {
	// ParseArray returns the elements of an array of arrayType.
	ParseArray(arrayType Type, text []byte) (Array, error)
}

// Array is a parsed array.
type Array struct {
	// Elements has the text of each element in row-major order, and nil for NULL.
	Elements []*string
	// Lengths has the length of each dimension, the outermost first.
	Lengths []int
	// HasOtherLowerBound is true if the indexes of a dimension do not start at 1.
	HasOtherLowerBound bool
}

// State says whether a Value has a text.
type State uint8

// The states. Unavailable is a value that the source did not send: an unchanged TOAST value in a new row, or a
// column outside the replica identity in an old row.
const (
	Null State = iota
	Present
	Unavailable
	// BinaryFloat has PostgreSQL's binary format in Text. Binding.AcceptsBinaryFloat says where it may occur.
	BinaryFloat
	// Invalid is a value that the source could not convert. Text is the cause.
	Invalid
)

// Value is one column of one row, in PostgreSQL's text format.
type Value struct {
	State State
	Text  []byte
}

func (v Value) isEqual(other Value) bool {
	return v.State == other.State && v.State != Unavailable && bytes.Equal(v.Text, other.Text)
}

var errUnavailable = errors.New("the value is an unchanged TOAST value, which the source sends only with REPLICA IDENTITY FULL")

func (t Type) getFeatureType() genpinv1.ColumnType {
	switch t {
	case Type{Kind: Bool}:
		return genpinv1.ColumnType_COLUMN_TYPE_BOOL
	case Type{Kind: Integer}:
		return genpinv1.ColumnType_COLUMN_TYPE_INT64
	case Type{Kind: Float32}:
		return genpinv1.ColumnType_COLUMN_TYPE_FLOAT32
	case Type{Kind: Float64}, Type{Kind: Numeric}:
		return genpinv1.ColumnType_COLUMN_TYPE_FLOAT64
	}
	return genpinv1.ColumnType_COLUMN_TYPE_STRING
}

// checkLabelUse returns an error unless equal values of the column give equal labels.
func (c Column) checkLabelUse() error {
	if c.Type.Kind == Opaque || c.HasNondeterministicCollation {
		return c.newAmbiguityError("a label")
	}
	return nil
}

// checkIDUse returns an error unless equal values of the column give equal ids.
func (c Column) checkIDUse() error {
	switch c.Type.Kind {
	case Text, Bool, Integer, Formatted, Untyped:
		if !c.HasNondeterministicCollation {
			return nil
		}
	case Float32, Float64, Numeric, Interval, PaddedText, CaselessText, ASCIICaselessText:
		if !c.HasNondeterministicCollation && !c.Type.IsArray {
			return nil
		}
	}
	return c.newAmbiguityError("an id")
}

func (c Column) newAmbiguityError(use string) error {
	return fmt.Errorf("column %q cannot be part of %s, because its type or collation lets equal values have different texts; "+
		"use a stored generated column of type text with a deterministic collation", c.Name, use)
}
