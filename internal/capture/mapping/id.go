package mapping

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
)

// formatID fills a template from the values at columnIndexes, which must be Present. Rows give the same id exactly if
// the source considers these values equal.
func (b *Binding) formatID(id *template, columnIndexes []int, rowValues []Value) (string, error) {
	buffer := make([]byte, 0, 64)
	for position, index := range columnIndexes {
		column := b.columns[index]
		part, err := formatIDPart(column, rowValues[index])
		if err != nil {
			return "", &invalidValueError{column.Name, err}
		}
		if b.isAmbiguous(id, columnIndexes, position, part) {
			return "", &invalidValueError{column.Name, fmt.Errorf("the value contains the separator %q, so another row could give "+
				"the same id; use a separator that the values lack", id.literals[position+1])}
		}
		buffer = append(append(buffer, id.literals[position]...), part...)
	}
	text := string(append(buffer, id.literals[len(columnIndexes)]...))
	if schema.CheckID("id", text) != nil {
		cause := fmt.Errorf("the value gives an id of %d bytes, expected 1 to %d bytes of UTF-8", len(text), limits.MaxIDBytes)
		return "", &invalidValueError{b.columns[findLargestValue(columnIndexes, rowValues)].Name, cause}
	}
	return text, nil
}

func formatIDPart(column Column, value Value) (string, error) {
	text := string(value.Text)
	valueType := column.Type
	switch {
	case value.State == Invalid:
		return "", errors.New(text)
	case valueType.IsArray || valueType.Kind == Integer:
		return text, nil
	case valueType.Kind == JSON:
		return "", errors.New("a JSON value cannot be part of an id")
	}
	if decimal, isFinite := parseDecimal(valueType.Kind, text); isFinite {
		return decimal.String(), nil
	}
	return normalizeText(column, text)
}

// isAmbiguous reports whether the end of part, the value at position, cannot be found in the finished id. It can be
// found from the left if it is the first separator or follows a value of fixed syntax, and from the right if all
// later values have a fixed syntax.
func (b *Binding) isAmbiguous(id *template, columnIndexes []int, position int, part string) bool {
	if position == len(columnIndexes)-1 {
		return false
	}
	separator := id.literals[position+1]
	lacksFixedSyntax := func(index int) bool {
		valueType := b.columns[index].Type
		return b.columns[index].HasMixedKinds || valueType.IsArray || valueType.Kind != Formatted && !valueType.Kind.isNumber()
	}
	canContinueValue := func(literal string) bool { return strings.ContainsAny(literal, "0123456789. ") }
	laterLiterals := id.literals[position+1 : len(columnIndexes)]
	if !slices.ContainsFunc(columnIndexes[position+1:], lacksFixedSyntax) && !slices.ContainsFunc(laterLiterals, canContinueValue) {
		// "a-" and 1 would give the same id as "a" and -1.
		return strings.Trim(separator, "-") == "" && strings.HasSuffix(part, "-")
	}
	if !lacksFixedSyntax(columnIndexes[position]) && !canContinueValue(separator) {
		return false
	}
	return strings.Index(part+separator, separator) < len(part)
}
