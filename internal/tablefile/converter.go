package tablefile

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/values"
)

// nonFiniteTexts are floats, as which they can be a label.
var nonFiniteTexts = []string{"NaN", "Infinity", "-Infinity"}

var kindBySyntax = map[syntax]mapping.Kind{
	jsonSyntax: mapping.JSON, decimalSyntax: mapping.Numeric, formattedSyntax: mapping.Formatted, intervalSyntax: mapping.Interval,
}

// cellConverter brings the cells of a selected column into the form that package mapping takes. A cell of a format with
// types keeps its own kind, whatever the other rows have.
type cellConverter struct {
	*column
	columnKind mapping.Kind
	keepsTexts bool
}

func newInvalidValue(cause string) mapping.Value {
	return mapping.Value{State: mapping.Invalid, Text: []byte(cause)}
}

// convertCell converts a cell that is not NULL. It fails only for an id that may have been rounded.
func (c *cellConverter) convertCell(source cell) (value mapping.Value, kind mapping.Kind, err error) {
	value = mapping.Value{State: mapping.Present, Text: source.text}
	if c.isVector {
		return value, mapping.Vector, nil
	}
	found := textSyntax
	isUntyped := source.syntax&(untypedSyntax|untypedCommaSyntax) != 0
	if !isUntyped || !c.keepsTexts {
		found = source.classify()
	} else if c.isLabel && !c.isID && source.text[0] == '[' {
		found = classifyText(source.text)
	}
	if found == placeholderSyntax && c.hasOnly(anyNumberSyntax) && !c.isString && slices.Contains(nonFiniteTexts, string(source.text)) {
		found = float64Syntax
	}
	switch {
	case found&anyIntegerSyntax != 0:
		value.Text = trimSpaces(value.Text)
		if string(value.Text) == "-0" {
			// An id takes an integer's text as it is.
			return value, mapping.Float64, nil
		}
		return value, mapping.Integer, nil
	case found&(float32Syntax|float64Syntax) != 0:
		kind = mapping.Float64
		if found == float32Syntax {
			kind = mapping.Float32
		}
		if c.isID && slices.Contains(nonFiniteTexts, string(value.Text)) {
			return newInvalidValue("the column is part of an id, but the value is not a finite number"), kind, nil
		}
		return value, kind, c.checkFloatID(value.Text, kind, true)
	case found&(anyFractionSyntax|wholeFloatSyntax) != 0:
		value.Text = normalizeFraction(trimSpaces(value.Text), found)
		return value, c.getFractionKind(value.Text, found), c.checkFloatID(value.Text, mapping.Float64, false)
	case found == digitsSyntax && source.syntax == literalSyntax:
		return value, mapping.Numeric, nil
	case found == boolSyntax:
		value.Text = strconv.AppendBool(nil, boolByText[string(value.Text)])
		if c.isID && c.columnKind == mapping.Bool {
			value.Text = value.Text[:1]
		}
		return value, mapping.Bool, nil
	case found == placeholderSyntax && (c.columnKind != mapping.Text || isUntyped):
		return newInvalidValue(fmt.Sprintf("the value is %s, which cannot be saved; leave it empty for a null", source.text)), mapping.Text, nil
	case !utf8.Valid(source.text):
		return newInvalidValue("the value is not UTF-8; save the file in that encoding"), mapping.Text, nil
	}
	if found&(anyTextSyntax|placeholderSyntax) != 0 {
		return value, mapping.Text, nil
	}
	return value, kindBySyntax[found], nil
}

// normalizeFraction returns text in JSON's syntax.
func normalizeFraction(text []byte, found syntax) []byte {
	if found&commaFractionSyntax != 0 {
		return bytes.Replace(text, []byte(","), []byte("."), 1)
	}
	if signLength := len(text) - len(bytes.TrimPrefix(text, []byte("-"))); text[signLength] == '.' {
		return slices.Concat(text[:signLength], []byte("0"), text[signLength:])
	}
	return text
}

// getFractionKind gives Float64 only to a text that a float64 keeps. A long integer is exact, although it ends in ".0".
func (c *cellConverter) getFractionKind(text []byte, found syntax) mapping.Kind {
	const maxExactWholeFloatBytes = len("999999999999999.0")
	isLongInteger := found&wholeFloatSyntax != 0 && len(text) > maxExactWholeFloatBytes
	if c.isString || isLongInteger || !values.IsFloatText(text) {
		return mapping.Numeric
	}
	return mapping.Float64
}

// checkFloatID refuses an id that is or may have been a float, and is so large that several integers round to it.
func (c *cellConverter) checkFloatID(text []byte, kind mapping.Kind, isFloat bool) error {
	if !c.isID {
		return nil
	}
	maxMagnitude := float64(values.MaxExactInteger)
	if kind == mapping.Float32 {
		maxMagnitude = values.MaxExactFloat32Integer
	}
	// A number that is out of range gives 0, and is no float.
	number, _ := values.ParseFloat(text, 64)
	if math.Abs(number) >= maxMagnitude && (isFloat || values.IsFloatText(text) || strconv.FormatFloat(number, 'f', 1, 64) == string(text)) {
		return fmt.Errorf("the column is part of an id, but has floats, and %s may have been rounded; "+
			"fill it again from its source, as integers or text", text)
	}
	return nil
}
