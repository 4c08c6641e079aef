package jsoninput

import (
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/values"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// convertProperties converts the properties of one node or edge.
func (c *converter) convertProperties() error {
	outerLimit, outerError := c.outputLimit, c.limitError
	if limit := len(c.output) + limits.MaxValueBytes; limit < outerLimit {
		c.outputLimit = limit
		c.limitError = newPropertiesLimitError
	}
	err := c.convertStruct(func() error { return c.convertProperty(1) })
	c.outputLimit, c.limitError = outerLimit, outerError
	return err
}

func newPropertiesLimitError(excess int) *apierror.Error {
	return apierror.NewLimitExceeded("", limits.MaxValueBytes+excess, limits.MaxValueBytes, "or more bytes")
}

// convertStruct converts an object. convertValue writes the fields of each member's google.protobuf.Value.
func (c *converter) convertStruct(convertValue func() error) error {
	return c.convertMembers(func(name []byte) error {
		return c.convertNested(fieldnumber.StructFields, func() error {
			if err := c.appendBytes(fieldnumber.FieldsEntryKey, name); err != nil {
				return err
			}
			// Reading the value can overwrite name.
			savedName := c.output[len(c.output)-len(name):]
			if err := c.convertNested(fieldnumber.FieldsEntryValue, convertValue); err != nil {
				return addFieldPrefix(err, fmt.Sprintf("%.256s", savedName))
			}
			return nil
		})
	})
}

// convertProperty converts a JSON value at the given level of nesting.
func (c *converter) convertProperty(depth int) error {
	if depth > limits.MaxPropertyDepth {
		return c.refuseNext(fmt.Sprintf("at most %d levels of nesting", limits.MaxPropertyDepth))
	}
	convertChild := func() error { return c.convertProperty(depth + 1) }
	switch c.decoder.PeekKind() {
	case '{':
		return c.convertNested(fieldnumber.ValueStructValue, func() error { return c.convertStruct(convertChild) })
	case '[':
		return c.convertNested(fieldnumber.ValueListValue, func() error {
			return c.convertElements(func(int) error { return c.convertNested(fieldnumber.ListValueValues, convertChild) })
		})
	}
	return c.convertPrimitive(values.ParseNumber)
}

// convertFeatureValues converts the values of one feature row.
func (c *converter) convertFeatureValues() error {
	columnCount := 0
	return c.convertStruct(func() error {
		columnCount++
		if columnCount > limits.MaxColumnsPerGroup {
			return c.refuseNext(fmt.Sprintf("at most %d columns", limits.MaxColumnsPerGroup))
		}
		return c.convertPrimitive(values.ParseFeatureNumber)
	})
}

// convertPrimitive writes the fields of a google.protobuf.Value that is no list or object.
func (c *converter) convertPrimitive(parseNumber func(text []byte) (float64, error)) error {
	switch kind := c.decoder.PeekKind(); kind {
	case 'n':
		c.output = append(protowire.AppendTag(c.output, fieldnumber.ValueNullValue, protowire.VarintType), 0)
		return c.decoder.SkipValue()
	case 't', 'f':
		c.output = protowire.AppendVarint(protowire.AppendTag(c.output, fieldnumber.ValueBoolValue, protowire.VarintType), protowire.EncodeBool(kind == 't'))
		return c.decoder.SkipValue()
	case '"':
		text, err := c.readString()
		if err != nil {
			return err
		}
		return c.appendBytes(fieldnumber.ValueStringValue, text)
	case '0':
		text, err := c.readNumberText()
		if err != nil {
			return err
		}
		number, err := parseNumber(text)
		if err != nil {
			return apierror.NewInvalidField("", string(text), "%v, so write it as a string", err)
		}
		c.output = protowire.AppendFixed64(protowire.AppendTag(c.output, fieldnumber.ValueNumberValue, protowire.Fixed64Type), math.Float64bits(number))
		return nil
	}
	return c.refuseNext("a number, a string, true, false or null")
}
