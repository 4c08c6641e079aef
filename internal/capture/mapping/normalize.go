package mapping

import (
	"fmt"
	"strings"
	"unicode"

	"github.com/bilmora/genpin/internal/values"
)

// parseDecimal returns the value of a number. isFinite is false for NaN, infinity and kinds that are not numbers.
func parseDecimal(kind Kind, text string) (decimal values.Decimal, isFinite bool) {
	switch kind {
	case Integer, Numeric:
		decimal, err := values.ParseDecimal(text)
		return decimal, err == nil
	case Float32, Float64:
		// PostgreSQL does not always print the shortest decimal: it has 9.999999999999999e+22 for 1e23.
		bitSize := kind.getFloatBitSize()
		if number, err := values.ParseFloat([]byte(text), bitSize); err == nil {
			return values.NewDecimal(number, bitSize), true
		}
	}
	return values.Decimal{}, false
}

// normalizeText returns one text for all values that the source considers equal to a value that is not a number.
func normalizeText(column Column, text string) (string, error) {
	valueType := column.Type
	switch valueType.Kind {
	case PaddedText:
		return strings.TrimRight(text, " "), nil
	case ASCIICaselessText:
		return strings.Map(lowerASCII, text), nil
	case CaselessText:
		for _, character := range text {
			if character == '\u0130' || character == '\u03a3' || character > unicode.MaxASCII && strings.ContainsRune(valueType.IrregularLetters, character) {
				return "", fmt.Errorf("the citext value has the character %U, whose lower case depends on the source's locale", character)
			}
		}
		return strings.ToLower(text), nil
	case Interval:
		if strings.HasSuffix(text, "infinity") {
			return text, nil
		}
		interval, err := values.ParseInterval(text)
		return string(interval.Justify().AppendText(nil)), err
	}
	return text, nil
}

func lowerASCII(character rune) rune {
	if character > unicode.MaxASCII {
		return character
	}
	return unicode.ToLower(character)
}
