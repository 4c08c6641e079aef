package values

import (
	"bytes"
	"math"
	"math/big"
	"strconv"
	"time"
)

// The functions of this file give PostgreSQL's text for a value, so that every source gives the same items.

// AppendDate appends the date of instant in UTC.
func AppendDate(destination []byte, instant time.Time) []byte {
	return appendCalendarTime(destination, instant, "-01-02")
}

// AppendTimestamp appends instant in UTC as a timestamp or, with hasZone, as a timestamptz.
func AppendTimestamp(destination []byte, instant time.Time, hasZone bool) []byte {
	if hasZone {
		return appendCalendarTime(destination, instant, "-01-02 15:04:05.999999999-07")
	}
	return appendCalendarTime(destination, instant, "-01-02 15:04:05.999999999")
}

// appendCalendarTime appends the year, and then layout. Go's year 0 is 1 BC.
func appendCalendarTime(destination []byte, instant time.Time, layout string) []byte {
	instant = instant.UTC()
	year, era := instant.Year(), ""
	if year < 1 {
		year, era = 1-year, " BC"
	}
	for limit := 1000; limit > year; limit /= 10 {
		destination = append(destination, '0')
	}
	return append(instant.AppendFormat(strconv.AppendInt(destination, int64(year), 10), layout), era...)
}

// AddToEpoch returns the time count units after the Unix epoch. unit must divide a second, or be whole seconds that do
// not make count overflow.
func AddToEpoch(count int64, unit time.Duration) time.Time {
	length := NewInterval(count, unit)
	return time.Unix(length.Seconds, length.Nanoseconds).UTC()
}

// AppendFloatText appends a float of bitSize bits.
func AppendFloatText(destination []byte, number float64, bitSize int) []byte {
	const minPlainMagnitude, minExponentMagnitude = 1e-4, 1e15
	switch magnitude := math.Abs(number); {
	case math.IsInf(number, 1):
		return append(destination, "Infinity"...)
	case math.IsInf(number, -1):
		return append(destination, "-Infinity"...)
	case bitSize == 64 && magnitude >= minPlainMagnitude && magnitude < minExponentMagnitude:
		return strconv.AppendFloat(destination, number, 'f', -1, 64)
	}
	return strconv.AppendFloat(destination, number, 'g', -1, bitSize)
}

// DecodeTwosComplement returns the integer that encoded has in big-endian order.
func DecodeTwosComplement(encoded []byte) *big.Int {
	integer := new(big.Int).SetBytes(encoded)
	if len(encoded) > 0 && int8(encoded[0]) < 0 {
		integer.Sub(integer, new(big.Int).Lsh(big.NewInt(1), uint(8*len(encoded))))
	}
	return integer
}

// AppendScaledInteger appends unscaled / 10^scale, as a numeric with that scale.
func AppendScaledInteger(destination []byte, unscaled *big.Int, scale int) []byte {
	digits, isNegative := bytes.CutPrefix(unscaled.Append(nil, 10), []byte("-"))
	if isNegative {
		destination = append(destination, '-')
	}
	if scale <= 0 {
		return append(append(destination, digits...), bytes.Repeat([]byte("0"), -scale*min(unscaled.BitLen(), 1))...)
	}
	digits = append(bytes.Repeat([]byte("0"), max(scale+1-len(digits), 0)), digits...)
	pointIndex := len(digits) - scale
	return append(append(append(destination, digits[:pointIndex]...), '.'), digits[pointIndex:]...)
}

// IsFloatText reports whether a number from a source without types can be taken for a printed float64: it is the
// shortest decimal of one, or the fraction that printf gives for one with 17 digits or more. An amount has too few
// places for the second form.
func IsFloatText(text []byte) bool {
	const minPrintedDigitCount, minPrintedPlaceCount = 17, 10
	if len(text) <= maxExactDigits && !bytes.ContainsAny(text, "eE") {
		return true
	}
	var buffer [32]byte
	number, err := ParseFloat(text, 64)
	if err != nil || bytes.Equal(AppendFloatText(buffer[:0], number, 64), text) {
		return err == nil
	}
	decimal, err := ParseDecimal(string(text))
	if err != nil || NewDecimal(number, 64) == decimal {
		return err == nil
	}
	printed, _ := ParseDecimal(strconv.FormatFloat(number, 'e', len(decimal.digits)-1, 64))
	return printed == decimal && len(decimal.digits) >= minPrintedDigitCount && len(decimal.digits)-decimal.pointIndex >= minPrintedPlaceCount
}
