package jsoninput

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/values"
)

// maxNumberBytes bounds the text of a number. The plain form of any float64 is shorter.
const maxNumberBytes = 1 << 11

// convertScalar converts one value of a field that is not a message.
func (c *converter) convertScalar(field *fieldFormat) error {
	var integer uint64
	var err error
	switch field.descriptor.Kind() {
	case protoreflect.StringKind:
		return c.convertLengthDelimited(field, c.readText)
	case protoreflect.BytesKind:
		return c.convertLengthDelimited(field, c.readBytes)
	case protoreflect.BoolKind:
		integer, err = c.readBool()
	case protoreflect.Uint32Kind:
		integer, err = c.readUnsigned(32)
	case protoreflect.Uint64Kind:
		integer, err = c.readUnsigned(64)
	case protoreflect.Fixed64Kind:
		integer, err = c.readUnsigned(64)
		c.appendFixed64(field.number, integer)
		return err
	case protoreflect.DoubleKind:
		_, decimal, err := c.readDecimal()
		number, _ := decimal.ToFloat(64)
		c.appendFixed64(field.number, math.Float64bits(number))
		return err
	case protoreflect.EnumKind:
		integer, err = c.readEnum(field.descriptor.Enum())
	default:
		return apierror.New(apierror.Internal, "field %s has a type without a conversion from JSON", field.descriptor.FullName())
	}
	if err != nil {
		return err
	}
	c.output = protowire.AppendVarint(protowire.AppendTag(c.output, field.number, protowire.VarintType), integer)
	return nil
}

func (c *converter) appendFixed64(number protowire.Number, value uint64) {
	c.output = protowire.AppendFixed64(protowire.AppendTag(c.output, number, protowire.Fixed64Type), value)
}

func (c *converter) convertLengthDelimited(field *fieldFormat, read func(*fieldFormat) ([]byte, error)) error {
	content, err := read(field)
	if err != nil {
		return err
	}
	return c.appendBytes(field.number, content)
}

// appendBytes appends a length-delimited field, unless that would pass the limit.
func (c *converter) appendBytes(number protowire.Number, content []byte) error {
	if excess := len(c.output) + len(content) - c.outputLimit; excess > 0 {
		return c.limitError(excess)
	}
	c.output = protowire.AppendBytes(protowire.AppendTag(c.output, number, protowire.BytesType), content)
	return nil
}

func (c *converter) readText(field *fieldFormat) ([]byte, error) {
	switch kind := c.decoder.PeekKind(); {
	case kind == '"':
		return c.readString()
	case (kind == 't' || kind == 'f') && field.isLabelValue:
		return c.decoder.ReadValue()
	case kind != '0' || !field.isID && !field.isLabelValue:
		return nil, c.refuseNext("a string")
	}
	text, decimal, err := c.readDecimal()
	switch {
	case err != nil:
		return nil, err
	case field.isLabelValue:
		return []byte(decimal.FormatLabel()), nil
	case bytes.ContainsAny(text, ".eE"):
		// The writer held this id in a float, which may have rounded it.
		return nil, apierror.NewInvalidField("", string(text), "expected a string or an integer")
	}
	return []byte(decimal.String()), nil
}

// readBytes accepts both base64 alphabets, with or without padding.
func (c *converter) readBytes(field *fieldFormat) ([]byte, error) {
	text, err := c.readText(field)
	if err != nil {
		return nil, err
	}
	encoding := base64.RawStdEncoding
	if bytes.ContainsAny(text, "-_") {
		encoding = base64.RawURLEncoding
	}
	decoded, err := encoding.AppendDecode(nil, bytes.TrimRight(text, "="))
	if err != nil {
		return nil, apierror.NewInvalidField("", string(text), "expected base64")
	}
	return decoded, nil
}

func (c *converter) readBool() (uint64, error) {
	kind := c.decoder.PeekKind()
	if kind != 't' && kind != 'f' {
		return 0, c.refuseNext("true or false")
	}
	return protowire.EncodeBool(kind == 't'), c.decoder.SkipValue()
}

// readNumberText returns a number, which the JSON form of protobuf also allows in quotes.
func (c *converter) readNumberText() (text []byte, err error) {
	switch c.decoder.PeekKind() {
	case '0':
		text, err = c.decoder.ReadValue()
	case '"':
		text, err = c.readString()
	default:
		return nil, c.refuseNext("a number")
	}
	if len(text) > maxNumberBytes {
		return nil, apierror.NewLimitExceeded("", len(text), maxNumberBytes, "bytes")
	}
	return text, err
}

func (c *converter) readDecimal() ([]byte, values.Decimal, error) {
	text, err := c.readNumberText()
	if err != nil {
		return nil, values.Decimal{}, err
	}
	decimal, err := values.ParseDecimal(string(text))
	if number, _ := decimal.ToFloat(64); err != nil || math.IsInf(number, 0) || number == 0 && decimal != (values.Decimal{}) {
		return nil, values.Decimal{}, apierror.NewInvalidField("", string(text), "expected a number in the range of float64")
	}
	return text, decimal, nil
}

func (c *converter) readUnsigned(bitSize int) (uint64, error) {
	text, decimal, err := c.readDecimal()
	if err != nil {
		return 0, err
	}
	integer, err := strconv.ParseUint(decimal.String(), 10, bitSize)
	if err != nil {
		return 0, apierror.NewInvalidField("", string(text), "expected an integer from 0 to 2^%d - 1", bitSize)
	}
	return integer, nil
}

func (c *converter) readEnum(enum protoreflect.EnumDescriptor) (uint64, error) {
	if c.decoder.PeekKind() != '"' {
		return c.readUnsigned(31)
	}
	name, err := c.readString()
	if err != nil {
		return 0, err
	}
	value := enum.Values().ByName(protoreflect.Name(name))
	if value == nil {
		return 0, apierror.NewInvalidField("", string(name), "expected a value of %s, such as %q", enum.Name(), enum.Values().Get(1).Name())
	}
	return uint64(value.Number()), nil
}

// convertVector writes packed floats. A component is rounded to float32, as in every interface.
func (c *converter) convertVector() error {
	return c.convertElements(func(index int) error {
		if index == limits.MaxVectorDimension {
			return apierror.NewLimitExceeded("", index+1, limits.MaxVectorDimension, "or more components")
		}
		component, err := c.readComponent()
		if err != nil {
			return addFieldPrefix(err, "["+strconv.Itoa(index)+"]")
		}
		c.output = binary.LittleEndian.AppendUint32(c.output, math.Float32bits(component))
		return nil
	})
}

func (c *converter) readComponent() (float32, error) {
	text, err := c.readNumberText()
	if err != nil {
		return 0, err
	}
	component, err := values.ParseFloat(text, 32)
	if err != nil {
		return 0, apierror.NewInvalidField("", string(text), "expected a finite number in the range of float32")
	}
	return float32(component), nil
}

func (c *converter) convertDuration() error {
	const expected = `a duration in seconds, such as "0.2s"`
	if c.decoder.PeekKind() != '"' {
		return c.refuseNext(expected)
	}
	quoted, err := c.decoder.ReadValue()
	if err != nil {
		return err
	}
	var duration durationpb.Duration
	if protojson.Unmarshal(quoted, &duration) != nil {
		return apierror.NewInvalidField("", string(quoted[1:len(quoted)-1]), "expected %s", expected)
	}
	c.output, err = proto.MarshalOptions{}.MarshalAppend(c.output, &duration)
	return err
}
