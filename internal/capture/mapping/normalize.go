package mapping

import (
	"errors"
	"fmt"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5/pgtype"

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
func normalizeText(valueType Type, text string) (string, error) {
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
		return justifyInterval(text)
	}
	return text, nil
}

func lowerASCII(character rune) rune {
	if character > unicode.MaxASCII {
		return character
	}
	return unicode.ToLower(character)
}

// justifyInterval returns the text of PostgreSQL's justify_interval. The source compares intervals with months of
// 30 days and days of 24 hours.
func justifyInterval(text string) (string, error) {
	const secondMicroseconds, dayMicroseconds = 1_000_000, 86_400_000_000
	if strings.HasSuffix(text, "infinity") {
		return text, nil
	}
	var interval pgtype.Interval
	if interval.Scan(text) != nil {
		return "", errors.New("the value is not an interval")
	}
	days := 30*int64(interval.Months) + int64(interval.Days) + interval.Microseconds/dayMicroseconds
	microseconds := interval.Microseconds % dayMicroseconds
	switch {
	case days > 0 && microseconds < 0:
		days--
		microseconds += dayMicroseconds
	case days < 0 && microseconds > 0:
		days++
		microseconds -= dayMicroseconds
	}
	var parts []string
	for index, count := range []int64{days / 360, days % 360 / 30, days % 30} {
		unit := [...]string{"year", "mon", "day"}[index]
		if count != 1 {
			unit += "s"
		}
		if count != 0 {
			parts = append(parts, fmt.Sprint(count, " ", unit))
		}
	}
	if microseconds != 0 || len(parts) == 0 {
		sign := ""
		if microseconds < 0 {
			sign = "-"
			microseconds = -microseconds
		}
		seconds := microseconds / secondMicroseconds
		fraction := strings.TrimRight(fmt.Sprintf(".%06d", microseconds%secondMicroseconds), ".0")
		parts = append(parts, fmt.Sprintf("%s%02d:%02d:%02d%s", sign, seconds/3600, seconds/60%60, seconds%60, fraction))
	}
	return strings.Join(parts, " "), nil
}
