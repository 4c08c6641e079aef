package tablefile

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/values"
)

// syntax is a set of the forms that the values of a column have.
type syntax uint16

const (
	textSyntax syntax = 1 << iota
	boolSyntax
	integerSyntax
	// largeIntegerSyntax is an int64 that a float64 may not hold.
	largeIntegerSyntax
	// wholeFloatSyntax is "7.0", as pandas writes the integers of a column that has a null.
	wholeFloatSyntax
	fractionSyntax
	// commaFractionSyntax is "0,5" in a file that semicolons delimit.
	commaFractionSyntax
	// groupedSyntax is "1.200" in such a file, which may be a thousand times that.
	groupedSyntax
	// exponentSyntax is "8.94902E+18", "1e+05" or "1.2E7", as programs print a float. "12e3" may be a hexadecimal id.
	exponentSyntax
	numberListSyntax
	jsonSyntax
	// These four come only from Parquet's types.
	float32Syntax
	float64Syntax
	decimalSyntax
	formattedSyntax

	anyIntegerSyntax  = integerSyntax | largeIntegerSyntax
	anyFractionSyntax = fractionSyntax | commaFractionSyntax | groupedSyntax | exponentSyntax
	anyNumberSyntax   = anyIntegerSyntax | anyFractionSyntax | wholeFloatSyntax | float32Syntax | float64Syntax | decimalSyntax
)

// placeholders stand for a missing or failed value. They do not make a column text, so that the load names their row.
var placeholders = map[string]bool{
	"NaN": true, "nan": true, "inf": true, "-inf": true, "Infinity": true, "-Infinity": true, "NA": true, "N/A": true,
	"NULL": true, "null": true, "None": true, `\N`: true, "#N/A": true, "#DIV/0!": true, "#VALUE!": true, "#NUM!": true,
	"#REF!": true,
}

var groupedPattern = regexp.MustCompile(`^-?[1-9]\d{0,2}\.\d{3}$`)

var boolByText = map[string]bool{"true": true, "True": true, "TRUE": true, "false": false, "False": false, "FALSE": false}

// column has what inspection has found in all files.
type column struct {
	name   string
	syntax syntax
	// dimension is the length of the first list of numbers.
	dimension int
	// These locate the first value of exponentSyntax, of groupedSyntax, and the first text that has more than digits.
	exponentRow string
	groupedRow  string
	textRow     string
	// inexactIDMagnitude is the smallest number that may be a rounded id, or 0 unless the column is an id with floats.
	inexactIDMagnitude float64
	// unusableErr is set if a file has the column in a type that cannot be read, or lacks it.
	unusableErr error
}

// classifyNumber returns 0 unless text is a number in JSON's syntax, except that its decimal separator may be a comma.
// So leading zeros and a plus sign, as in a postal code or a phone number, make a text.
func classifyNumber(text []byte) syntax {
	const digits = "0123456789"
	unsigned := bytes.TrimPrefix(text, []byte("-"))
	rest := bytes.TrimLeft(unsigned, digits)
	digitCount := len(unsigned) - len(rest)
	if digitCount == 0 || digitCount > 1 && unsigned[0] == '0' {
		return 0
	}
	if len(rest) == 0 {
		switch integer, err := strconv.ParseInt(string(text), 10, 64); {
		case err != nil:
			return 0
		case integer > values.MaxExactInteger || integer < -values.MaxExactInteger:
			return largeIntegerSyntax
		}
		return integerSyntax
	}
	if string(rest) == ".0" {
		return wholeFloatSyntax
	}
	found := fractionSyntax
	if rest[0] == ',' {
		found = commaFractionSyntax
	}
	if afterFraction := bytes.TrimLeft(rest[1:], digits); (rest[0] == '.' || rest[0] == ',') && len(afterFraction) < len(rest)-1 {
		rest = afterFraction
	}
	if len(rest) == 0 {
		return found
	}
	if _, err := strconv.ParseInt(string(rest[1:]), 10, 16); err != nil || rest[0] != 'e' && rest[0] != 'E' {
		return 0
	}
	if bytes.ContainsAny(unsigned, ".,+") {
		found |= exponentSyntax
	}
	return found
}

// classifyList returns the syntax of valid JSON, and the length if that is a list of numbers.
func classifyList(text []byte) (found syntax, length int) {
	if text[0] != '[' || len(bytes.Trim(text, "[] ")) == 0 || bytes.ContainsAny(text[1:], `["{tfn`) {
		return jsonSyntax, 0
	}
	return numberListSyntax, bytes.Count(text, []byte{','}) + 1
}

// addUntypedValue records a text that is not empty, and whose format has no types.
func (c *column) addUntypedValue(text []byte, hasDecimalComma bool, locateRow func() string) {
	found := classifyNumber(text)
	if found&commaFractionSyntax != 0 && !hasDecimalComma {
		found = 0
	}
	if found&exponentSyntax != 0 && c.exponentRow == "" {
		c.exponentRow = locateRow()
	}
	if found == fractionSyntax && hasDecimalComma && groupedPattern.Match(text) {
		found = groupedSyntax
		if c.groupedRow == "" {
			c.groupedRow = locateRow()
		}
	}
	if found != 0 || c.textRow != "" {
		c.syntax |= found
		return
	}
	switch _, isBool := boolByText[string(text)]; {
	case isBool:
		c.syntax |= boolSyntax
	case (text[0] == '[' || text[0] == '{') && jsontext.Value(text).IsValid():
		c.addJSONValue(text)
	case !placeholders[string(text)]:
		c.addText(text, locateRow)
	}
}

func (c *column) addText(text []byte, locateRow func() string) {
	c.syntax |= textSyntax
	if c.textRow == "" && len(bytes.TrimLeft(text, "+0123456789")) > 0 {
		c.textRow = locateRow()
	}
}

// checkNumbers refuses numbers that can be read in two ways.
func (c *column) checkNumbers() error {
	if c.groupedRow != "" && c.syntax&(fractionSyntax|wholeFloatSyntax|textSyntax) == 0 {
		return fmt.Errorf("%s: column %q has a number like 1.200, whose point may separate thousands; "+
			"save the file without thousands separators, or with commas between its cells", c.groupedRow, c.name)
	}
	return nil
}

// checkNewFeature refuses to make a string of a feature that has numbers, because its type could never change.
func (c *column) checkNewFeature() error {
	if c.textRow != "" && c.syntax&anyNumberSyntax != 0 {
		return fmt.Errorf("%s: column %q has a text here, and numbers in other rows; correct the value, "+
			"or give the feature the type string in the schema or the mapping's types", c.textRow, c.name)
	}
	return nil
}

// addJSONValue records a valid list or object.
func (c *column) addJSONValue(text []byte) {
	found, length := classifyList(text)
	c.syntax |= found
	if c.dimension == 0 {
		c.dimension = length
	}
}

// getKind returns the narrowest kind that holds every value.
func (c *column) getKind() mapping.Kind {
	hasOnly := func(allowed syntax) bool { return c.syntax != 0 && c.syntax&^allowed == 0 }
	hasBothSeparators := c.syntax&commaFractionSyntax != 0 && c.syntax&(fractionSyntax|wholeFloatSyntax) != 0
	switch {
	case hasOnly(boolSyntax):
		return mapping.Bool
	case hasOnly(anyIntegerSyntax):
		return mapping.Integer
	case hasOnly(float32Syntax):
		return mapping.Float32
	case hasOnly(anyNumberSyntax) && !hasBothSeparators && c.syntax&(largeIntegerSyntax|decimalSyntax) != 0:
		return mapping.Numeric
	case hasOnly(anyNumberSyntax) && !hasBothSeparators:
		return mapping.Float64
	case hasOnly(numberListSyntax):
		return mapping.Vector
	case hasOnly(numberListSyntax | jsonSyntax):
		return mapping.JSON
	case hasOnly(formattedSyntax):
		return mapping.Formatted
	}
	return mapping.Text
}

// useAsID keeps the texts of a column with fractions, because "1.10" and "1.1" may be different ids.
func (c *column) useAsID() error {
	if c.exponentRow != "" && c.syntax&^anyNumberSyntax == 0 {
		return fmt.Errorf("%s: column %q is part of an id, but its value has an exponent, and may have been rounded; "+
			"format the column as text, and fill it again from its source", c.exponentRow, c.name)
	}
	switch {
	case c.syntax&anyFractionSyntax != 0:
		c.syntax |= textSyntax
	case c.syntax&^anyNumberSyntax != 0:
	case c.syntax&float32Syntax != 0:
		c.inexactIDMagnitude = values.MaxExactFloat32Integer
	case c.syntax&(wholeFloatSyntax|float64Syntax) != 0:
		c.inexactIDMagnitude = values.MaxExactInteger
	}
	return nil
}

// checkID refuses an id that has been a float, and is so large that several integers round to it.
func (c *column) checkID(text []byte) error {
	if c.inexactIDMagnitude == 0 {
		return nil
	}
	// A text that is no number gives 0, and is left to appendNormalized.
	if number, _ := strconv.ParseFloat(string(text), 64); math.Abs(number) >= c.inexactIDMagnitude {
		return fmt.Errorf("the column is part of an id, but has floats, and %s may have been rounded; "+
			"fill it again from its source, as integers or text", text)
	}
	return nil
}

// appendNormalized appends a value of kind in the form that package mapping takes.
func appendNormalized(destination, text []byte, kind mapping.Kind) ([]byte, error) {
	start := len(destination)
	if kind == mapping.Text {
		if !utf8.Valid(text) {
			return nil, errors.New("the value is not UTF-8; save the file in that encoding")
		}
		return append(destination, text...), nil
	}
	if placeholders[string(text)] {
		return nil, fmt.Errorf("the value is %s, which cannot be saved; leave it empty for a null", text)
	}
	destination = append(destination, text...)
	switch kind {
	case mapping.Bool:
		destination[start] = 'f'
		if boolByText[string(text)] {
			destination[start] = 't'
		}
		return destination[:start+1], nil
	case mapping.Float64, mapping.Numeric:
		if index := bytes.IndexByte(text, ','); index >= 0 {
			destination[start+index] = '.'
		}
	case mapping.Vector:
		compacted := slices.DeleteFunc(destination[start:], func(character byte) bool { return character <= ' ' })
		return destination[:start+len(compacted)], nil
	}
	return destination, nil
}
