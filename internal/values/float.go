package values

import (
	"bytes"
	"math"
	"strconv"
)

// maxExactDigits is the number of decimal digits that a float64 holds exactly.
const maxExactDigits = 15

// ParseFloat returns the finite float of bitSize bits that is nearest to text.
func ParseFloat(text []byte, bitSize int) (float64, error) {
	if bitSize == 32 {
		if number, isParsed := parseShortDecimal(text); isParsed {
			return float64(number), nil
		}
	}
	number, err := strconv.ParseFloat(string(text), bitSize)
	if err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
		return 0, ErrNotFinite
	}
	return number, nil
}

// parseShortDecimal returns what strconv.ParseFloat returns for a number such as -0.012345678, several times
// faster (journal/change-capture.md). isParsed is false for any other form.
func parseShortDecimal(text []byte) (number float32, isParsed bool) {
	var signBit uint64
	if len(text) > 0 && text[0] == '-' {
		signBit, text = 1<<63, text[1:]
	}
	if len(text) < 3 || len(text) > maxExactDigits+1 || text[0]-'0' > 9 || text[1] != '.' {
		return 0, false
	}
	mantissa := int64(text[0] - '0')
	for _, character := range text[2:] {
		if character-'0' > 9 {
			return 0, false
		}
		mantissa = 10*mantissa + int64(character-'0')
	}
	// Both operands are exact, so the quotient is correctly rounded. Rounding it again to float32 can go wrong
	// only if it lies halfway between two float32 values.
	bits := math.Float64bits(float64(mantissa) / math.Pow10(len(text)-2))
	const droppedBitCount = 52 - 23
	return float32(math.Float64frombits(bits | signBit)), bits%(1<<droppedBitCount) != 1<<(droppedBitCount-1)
}

// ParseNumber returns the float64 that is read back as the number text, or an error if there is none. A number
// that is written as an integer must be exact as for Decimal.ToFloat.
func ParseNumber(text []byte) (float64, error) {
	number, err := parseShortestForm(text)
	if err != nil || math.Abs(number) <= MaxExactInteger || bytes.ContainsAny(text, ".eE") {
		return number, err
	}
	decimal, err := ParseDecimal(string(text))
	if err != nil {
		return 0, err
	}
	if _, isExact := decimal.ToFloat(64); !isExact {
		return 0, ErrInexact
	}
	return number, nil
}

// parseShortestForm returns the float64 whose shortest decimal equals the number text, or an error if there is none.
func parseShortestForm(text []byte) (float64, error) {
	number, err := ParseFloat(text, 64)
	if err != nil {
		return 0, err
	}
	const minNormal = 0x1p-1022
	if len(text) <= maxExactDigits && math.Abs(number) >= minNormal {
		return number, nil
	}
	decimal, err := ParseDecimal(string(text))
	if err != nil {
		return 0, err
	}
	return decimal.ToNumber()
}

// ParseFeatureNumber is ParseNumber for a feature column of unknown type. It rounds a fraction, which only a float
// column takes, but never an integer, nor a fraction to an integer. It takes the shortest decimal of any float64, which
// JSON encoders write as an integer below 10^21.
func ParseFeatureNumber(text []byte) (float64, error) {
	number, err := ParseFloat(text, 64)
	if err != nil || number != math.Trunc(number) {
		return number, err
	}
	return parseShortestForm(text)
}
