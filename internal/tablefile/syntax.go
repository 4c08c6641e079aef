package tablefile

import (
	"bytes"
	"regexp"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/bilmora/genpin/internal/values"
)

// syntax is the form of a value, or a set of such forms.
type syntax uint32

const (
	textSyntax syntax = 1 << iota
	// digitsSyntax is a code that is no int64, such as "007" or "+4912".
	digitsSyntax
	// ambiguousSyntax is a text that may mean a number, such as "1,200" or "+0.5".
	ambiguousSyntax
	placeholderSyntax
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
	// paddedSyntax accompanies that of a number with spaces around it.
	paddedSyntax
	jsonSyntax
	// These five come only from Parquet's types.
	float32Syntax
	float64Syntax
	decimalSyntax
	formattedSyntax
	intervalSyntax
	// These three are those of a cell whose text is yet to be classified: one of CSV or of a directory's name, one of a
	// file that semicolons delimit, and a number or boolean of JSON.
	untypedSyntax
	untypedCommaSyntax
	literalSyntax

	anyTextSyntax     = textSyntax | digitsSyntax | ambiguousSyntax
	anyIntegerSyntax  = integerSyntax | largeIntegerSyntax
	anyFractionSyntax = fractionSyntax | commaFractionSyntax | groupedSyntax | exponentSyntax
	anyNumberSyntax   = anyIntegerSyntax | anyFractionSyntax | wholeFloatSyntax | paddedSyntax | float32Syntax | float64Syntax | decimalSyntax
)

// cell is a value as its file has it. text is nil for NULL.
type cell struct {
	text   []byte
	syntax syntax
}

// placeholders stand for a missing or failed value. They do not make a column text, so that the load names their row.
var placeholders = map[string]bool{
	"NaN": true, "nan": true, "inf": true, "-inf": true, "Infinity": true, "-Infinity": true, "NA": true, "N/A": true,
	"NULL": true, "null": true, "None": true, `\N`: true, "#N/A": true, "#DIV/0!": true, "#VALUE!": true, "#NUM!": true,
	"#REF!": true,
}

var (
	groupedPattern   = regexp.MustCompile(`^-?[1-9]\d{0,2}\.\d{3}$`)
	ambiguousPattern = regexp.MustCompile(`^ *[-+]?(\d+[.,]\d*|\d{1,3}(,\d{3})+(\.\d+)?|\d{1,3}(\.\d{3})+,\d+)([eE][-+]?\d+)? *$`)
)

var boolByText = map[string]bool{"true": true, "True": true, "TRUE": true, "false": false, "False": false, "FALSE": false}

// classify returns the form of a cell that is not NULL.
func (c cell) classify() syntax {
	if c.syntax == textSyntax && placeholders[string(c.text)] {
		return placeholderSyntax
	}
	if c.syntax&(untypedSyntax|untypedCommaSyntax|literalSyntax) == 0 {
		return c.syntax
	}
	trimmed := trimSpaces(c.text)
	found := classifyNumber(trimmed)
	switch {
	case found == 0, found&commaFractionSyntax != 0 && c.syntax != untypedCommaSyntax:
		return classifyText(c.text)
	case found == fractionSyntax && c.syntax == untypedCommaSyntax && groupedPattern.Match(trimmed):
		found = groupedSyntax
	}
	if len(trimmed) < len(c.text) {
		found |= paddedSyntax
	}
	return found
}

func trimSpaces(text []byte) []byte {
	if text[0] != ' ' && text[len(text)-1] != ' ' {
		return text
	}
	return bytes.Trim(text, " ")
}

// classifyText returns the form of a text that is neither empty nor a number.
func classifyText(text []byte) syntax {
	const maxAmbiguousBytes = 40
	switch _, isBool := boolByText[string(text)]; {
	case isBool:
		return boolSyntax
	case (text[0] == '[' || text[0] == '{') && jsontext.Value(text).IsValid():
		return jsonSyntax
	case placeholders[string(text)]:
		return placeholderSyntax
	case len(skipDigits(bytes.TrimLeft(text, "+-"))) == 0 && text[len(text)-1] >= '0':
		return digitsSyntax
	case text[0] <= '9' && len(text) <= maxAmbiguousBytes && ambiguousPattern.Match(text):
		return ambiguousSyntax
	}
	return textSyntax
}

func skipDigits(text []byte) []byte {
	for len(text) > 0 && text[0]-'0' <= 9 {
		text = text[1:]
	}
	return text
}

// classifyNumber returns 0 unless text is a number in JSON's syntax, except that its decimal separator may be a comma,
// and that ".5" may lack its zero. So leading zeros and a plus sign, as in a postal code or a phone number, make a text.
func classifyNumber(text []byte) syntax {
	unsigned := bytes.TrimPrefix(text, []byte("-"))
	rest := skipDigits(unsigned)
	digitCount := len(unsigned) - len(rest)
	if digitCount == 0 && (len(rest) < 2 || rest[0] != '.' || rest[1]-'0' > 9) || digitCount > 1 && unsigned[0] == '0' {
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
	if digitCount > 0 && string(rest) == ".0" {
		return wholeFloatSyntax
	}
	found := fractionSyntax
	if rest[0] == ',' {
		found = commaFractionSyntax
	}
	if afterFraction := skipDigits(rest[1:]); (rest[0] == '.' || rest[0] == ',') && len(afterFraction) < len(rest)-1 {
		rest = afterFraction
	}
	if len(rest) == 0 {
		return found
	}
	if rest[0] != 'e' && rest[0] != 'E' {
		return 0
	}
	if _, err := strconv.ParseInt(string(rest[1:]), 10, 16); err != nil {
		return 0
	}
	if bytes.ContainsAny(unsigned, ".,+") {
		found |= exponentSyntax
	}
	return found
}
