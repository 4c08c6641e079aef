// Package values defines how a number, a boolean or a list becomes an id, a label or a property. Capture, the JSON
// interfaces, filters from a walk and the Go client use it. The Python client follows the same rules, and
// valuestest/numbers.json holds the expected values for both. See journal/value-conversion.md.
package values

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"google.golang.org/protobuf/types/known/structpb"
)

// MaxExactInteger is the magnitude up to which a float64 holds every integer.
const MaxExactInteger = 1 << 53

// MaxExactFloat32Integer is the same for a float32.
const MaxExactFloat32Integer = 1 << 24

// maxExponent bounds the length of a number's plain form. It covers PostgreSQL's numeric.
const maxExponent = 1 << 18

// The errors do not quote the value, which may be confidential.
var (
	ErrNotFinite = errors.New("the value is NaN, infinite, out of range or not a number")
	ErrInexact   = errors.New("a float64 would round the number")
)

// Decimal is a number of any precision. Equal numbers have equal Decimals, and the zero value is 0.
type Decimal struct {
	isNegative bool
	// digits has no leading or trailing zero.
	digits string
	// pointIndex is the position of the decimal point in digits. It can lie outside them.
	pointIndex int
}

// ParseDecimal parses a number such as 19.90, -7 or 1e+15.
func ParseDecimal(text string) (Decimal, error) {
	mantissa, isNegative := strings.CutPrefix(text, "-")
	exponent := 0
	if index := strings.IndexAny(mantissa, "eE"); index >= 0 {
		var err error
		exponent, err = strconv.Atoi(mantissa[index+1:])
		if err != nil || exponent > maxExponent || exponent < -maxExponent {
			return Decimal{}, ErrNotFinite
		}
		mantissa = mantissa[:index]
	}
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := whole + fraction
	if whole == "" || strings.ContainsFunc(digits, func(character rune) bool { return character < '0' || character > '9' }) {
		return Decimal{}, ErrNotFinite
	}
	digits = strings.TrimLeft(digits, "0")
	if digits == "" {
		return Decimal{}, nil
	}
	return Decimal{isNegative, strings.TrimRight(digits, "0"), len(digits) - len(fraction) + exponent}, nil
}

// NewDecimal returns the shortest decimal that identifies a finite float of bitSize bits.
func NewDecimal(number float64, bitSize int) Decimal {
	decimal, _ := ParseDecimal(strconv.FormatFloat(number, 'e', -1, bitSize))
	return decimal
}

// IsInteger reports whether d has no fraction.
func (d Decimal) IsInteger() bool { return d.pointIndex >= len(d.digits) }

// String returns d without an exponent or redundant zeros. It is the form of a number in an id.
func (d Decimal) String() string {
	sign := ""
	if d.isNegative {
		sign = "-"
	}
	switch {
	case d.digits == "":
		return "0"
	case d.IsInteger():
		return sign + d.digits + strings.Repeat("0", d.pointIndex-len(d.digits))
	case d.pointIndex > 0:
		return sign + d.digits[:d.pointIndex] + "." + d.digits[d.pointIndex:]
	}
	return sign + "0." + strings.Repeat("0", -d.pointIndex) + d.digits
}

// ToFloat returns the nearest float of bitSize bits, which is infinite if d is out of range. isExact is true if that
// float is read back as d, as it is for 0.1. Below 10^21 an integer must also equal the float, because readers
// convert that to an integer by its value, and not by its shortest decimal.
func (d Decimal) ToFloat(bitSize int) (number float64, isExact bool) {
	number, isExact = d.parseFloat(bitSize)
	if magnitude := math.Abs(number); isExact && magnitude > MaxExactFloat32Integer && d.IsInteger() && magnitude < minExponentMagnitude {
		isExact = strconv.FormatFloat(number, 'f', 0, 64) == d.String()
	}
	return number, isExact
}

// parseFloat returns the nearest float of bitSize bits, and whether d is its shortest decimal.
func (d Decimal) parseFloat(bitSize int) (number float64, isShortest bool) {
	number, err := strconv.ParseFloat("0."+d.digits+"0e"+strconv.Itoa(d.pointIndex), bitSize)
	if d.isNegative {
		number = -number
	}
	return number, err == nil && NewDecimal(number, bitSize) == d
}

// ToInt64 returns d if it is an integer in the range of int64.
func (d Decimal) ToInt64() (integer int64, isExact bool) {
	const maxDigitCount = 19
	if !d.IsInteger() || d.pointIndex > maxDigitCount {
		return 0, false
	}
	integer, err := strconv.ParseInt(d.String(), 10, 64)
	return integer, err == nil
}

// ToNumber returns the float64 whose shortest decimal is d, for a place where a string would be another value.
func (d Decimal) ToNumber() (float64, error) {
	number, isExact := d.parseFloat(64)
	if !isExact {
		return 0, ErrInexact
	}
	return number, nil
}

// ToProperty returns d for a source that holds only numbers: as a number if a float64 keeps it, and otherwise as a
// string. Integers from 2^53 to 10^21 are always strings, so that 64-bit ids do not change type with their last digits.
func (d Decimal) ToProperty() *structpb.Value {
	number, isExact := d.ToFloat(64)
	if magnitude := math.Abs(number); isExact && (magnitude <= MaxExactInteger || magnitude >= minExponentMagnitude) {
		return structpb.NewNumberValue(number)
	}
	return structpb.NewStringValue(d.String())
}

// FormatLabel returns d as the value of a label, which is also the text of ToProperty for a filter from a walk.
func (d Decimal) FormatLabel() string {
	if number, isExact := d.ToFloat(64); isExact {
		return string(appendLabelNumber(nil, number))
	}
	return d.String()
}
