package tablefile

import (
	"cmp"
	"fmt"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// column has what inspection has found in all files, and how the mapping uses it.
type column struct {
	name   string
	syntax syntax
	// These locate the first value of exponentSyntax, of groupedSyntax, of anyTextSyntax and of placeholderSyntax.
	exponentRow    string
	groupedRow     string
	textRow        string
	placeholderRow string
	// unusableErr is set if a file has the column in a type that cannot be read, or lacks it.
	unusableErr error

	isID, isLabel, isVector bool
	// isString is set if the column is a text, a string feature, or an id whose texts must be kept.
	isString bool
	// isTypedFeature is set if the column is a feature whose type is known, and no string.
	isTypedFeature bool
	// dimension is that of a vector.
	dimension int
}

// addValue records a cell that is not NULL.
func (c *column) addValue(value cell, locateRow func() string) {
	found := value.classify()
	if found&^c.syntax != 0 {
		c.addSyntax(found, locateRow())
	}
}

// addSyntax records that the row at location has a value of the form found.
func (c *column) addSyntax(found syntax, location string) {
	setFirst := func(row *string, forms syntax) {
		if found&forms != 0 && c.syntax&forms == 0 {
			*row = location
		}
	}
	setFirst(&c.exponentRow, exponentSyntax)
	setFirst(&c.groupedRow, groupedSyntax)
	setFirst(&c.textRow, anyTextSyntax)
	setFirst(&c.placeholderRow, placeholderSyntax)
	c.syntax |= found
}

// hasOnly reports whether the column has values, and all but its placeholders have the allowed forms.
func (c *column) hasOnly(allowed syntax) bool {
	return c.syntax&allowed != 0 && c.syntax&^(allowed|placeholderSyntax) == 0
}

func (c *column) hasBothSeparators() bool {
	return c.syntax&commaFractionSyntax != 0 && c.syntax&(fractionSyntax|wholeFloatSyntax) != 0
}

// getKind returns the narrowest kind that holds every value.
func (c *column) getKind() mapping.Kind {
	switch {
	case c.isVector:
		return mapping.Vector
	case c.isString || c.hasBothSeparators():
		return mapping.Text
	case c.syntax == 0:
		return mapping.Untyped
	case c.hasOnly(boolSyntax):
		return mapping.Bool
	case c.hasOnly(anyIntegerSyntax | c.syntax&paddedSyntax):
		return mapping.Integer
	case c.hasOnly(float32Syntax):
		return mapping.Float32
	case c.hasOnly(anyNumberSyntax):
		return mapping.Float64
	case c.hasOnly(jsonSyntax):
		return mapping.JSON
	case c.hasOnly(formattedSyntax):
		return mapping.Formatted
	}
	return mapping.Text
}

// keepsTexts reports whether the cells without a type are strings, whatever their form.
func (c *column) keepsTexts() bool {
	return c.getKind() == mapping.Text && (!c.isTypedFeature || c.isString || c.isID || c.hasBothSeparators())
}

// checkNumbers refuses numbers that can be read in two ways.
func (c *column) checkNumbers() error {
	if c.groupedRow != "" && c.syntax&(fractionSyntax|wholeFloatSyntax) == 0 && !c.keepsTexts() {
		return fmt.Errorf("%s: column %q has a number like 1.200, whose point may separate thousands; "+
			"save the file without thousands separators, or with commas between its cells", c.groupedRow, c.name)
	}
	return nil
}

// checkNewFeature refuses to make a string of a feature that may have numbers, because its type could never change.
// Integers beside codes such as 007 are codes too.
func (c *column) checkNewFeature() error {
	var problem string
	switch {
	case c.getKind() != mapping.Text, c.hasOnly(digitsSyntax | anyIntegerSyntax):
		return nil
	case c.syntax&anyNumberSyntax != 0 && c.textRow != "":
		problem = fmt.Sprintf("%s: column %q has a text here, and numbers in other rows", c.textRow, c.name)
	case c.syntax&anyNumberSyntax != 0:
		problem = fmt.Sprintf("column %q has numbers in some rows, and values of another type or decimal separator in others", c.name)
	case c.syntax&^(ambiguousSyntax|placeholderSyntax|digitsSyntax) == 0:
		problem = fmt.Sprintf("%s: column %q has only values that may stand for numbers", cmp.Or(c.textRow, c.placeholderRow), c.name)
	default:
		return nil
	}
	return fmt.Errorf("%s; correct the value, or give the feature the type string in the schema or the mapping's types", problem)
}

// useAsID keeps the texts of a column with fractions, because "1.10" and "1.1" may be different ids.
func (c *column) useAsID() error {
	if c.exponentRow != "" && c.hasOnly(anyNumberSyntax) {
		return fmt.Errorf("%s: column %q is part of an id, but its value has an exponent, and may have been rounded; "+
			"format the column as text, and fill it again from its source", c.exponentRow, c.name)
	}
	c.isID = true
	c.isString = c.isString || c.syntax&(anyFractionSyntax|paddedSyntax) != 0
	return nil
}
