package mapping

import (
	"bytes"
	"math"
)

// maxExactDigits is the number of decimal digits that a float64 holds exactly.
const maxExactDigits = 15

// parseVector parses a pgvector value, [1,2], or an array of numbers, {1,2}.
func parseVector(text []byte) ([]float32, error) {
	vector := make([]float32, 0, bytes.Count(text, []byte{','})+1)
	for componentText := range bytes.SplitSeq(bytes.Trim(text, "[]{}"), []byte{','}) {
		component, isParsed := parseShortDecimal(componentText)
		if !isParsed {
			number, err := parseFloat(componentText, 32)
			if err != nil {
				return nil, err
			}
			component = float32(number)
		}
		vector = append(vector, component)
	}
	return vector, nil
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
