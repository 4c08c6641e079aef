package values

import (
	"bytes"
	"math"
	"strconv"

	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// A label has a number in the JSON form of RFC 8785, which uses an exponent outside this range.
const (
	minPlainMagnitude    = 1e-6
	minExponentMagnitude = 1e21
)

// WorkPerByte is about the nanoseconds that it takes to visit the texts of an encoded list of short values, and to make
// and look up their keys.
const WorkPerByte = 8

// appendLabelNumber appends a finite number as the value of a label.
func appendLabelNumber(destination []byte, number float64) []byte {
	magnitude := math.Abs(number)
	switch {
	case magnitude == 0:
		return append(destination, '0')
	case magnitude >= minPlainMagnitude && magnitude < minExponentMagnitude:
		return strconv.AppendFloat(destination, number, 'f', -1, 64)
	}
	return append(destination, bytes.Replace(strconv.AppendFloat(nil, number, 'e', -1, 64), []byte("e-0"), []byte("e-"), 1)...)
}

// VisitTexts calls visit with each label value that an encoded google.protobuf.Value stands for: a string as it is,
// a number or boolean in its JSON form, and a list element by element. Nulls and objects have none. The text of a
// string aliases encodedValue.
func VisitTexts(encodedValue []byte, visit func(text []byte)) {
	for kind := (wire.Reader{Rest: encodedValue}); kind.Next(); {
		switch kind.Number {
		case fieldnumber.ValueNumberValue:
			visit(appendLabelNumber(nil, math.Float64frombits(kind.Integer)))
		case fieldnumber.ValueStringValue:
			visit(kind.Bytes)
		case fieldnumber.ValueBoolValue:
			visit(strconv.AppendBool(nil, kind.Integer != 0))
		case fieldnumber.ValueListValue:
			for elements := (wire.Reader{Rest: kind.Bytes}); elements.Next(); {
				VisitTexts(elements.Bytes, visit)
			}
		}
	}
}
