// Package jsoninput converts the JSON form of an API message to its protobuf encoding, in one pass.
//
// It accepts what protojson accepts, with three differences. A number that would be read back as another one is
// refused (see package values). An id may be an integer, and a filter's value a number or boolean. Input above a
// limit is refused where the limit is passed, so time and memory never exceed those of a legal request.
package jsoninput

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/wire"
)

// maxPooledInputBytes keeps the buffers of rare large inputs out of the pool.
const maxPooledInputBytes = 1 << 20

// Error is a refusal with its position in the input.
type Error struct {
	Cause *apierror.Error
	// LineNumber starts at 1.
	LineNumber int
	// IsSyntaxError is true if the input is not JSON.
	IsSyntaxError bool
}

func (e *Error) Error() string { return e.Cause.Message }

func (e *Error) Unwrap() error { return e.Cause }

// converter holds the state of one conversion.
type converter struct {
	input   bytes.Buffer
	decoder jsontext.Decoder
	output  []byte
	// outputLimit is the length of output above which limitError returns the refusal.
	outputLimit int
	limitError  func(excess int) *apierror.Error
	eventCount  int
	// operandDepth is the number of predicates that enclose the current one.
	operandDepth int
	// text holds the latest string that had escapes.
	text []byte
}

var converterPool = sync.Pool{New: func() any { return &converter{} }}

// Unmarshal replaces message with the content of input. An error is an *Error.
func Unmarshal(input []byte, message proto.Message) error {
	encoded, err := Append(nil, input, message.ProtoReflect().Descriptor())
	if err != nil {
		return err
	}
	if generated, ok := message.(interface{ UnmarshalVT([]byte) error }); ok {
		proto.Reset(message)
		return generated.UnmarshalVT(encoded)
	}
	return proto.Unmarshal(encoded, message)
}

// Append appends the encoding of the message of type descriptor that input holds. An error is an *Error.
func Append(destination, input []byte, descriptor protoreflect.MessageDescriptor) ([]byte, error) {
	format := getFormat(descriptor)
	c := converterPool.Get().(*converter)
	c.input = *bytes.NewBuffer(input)
	c.decoder.Reset(&c.input)
	c.output = destination
	c.outputLimit = len(destination) + format.maxBytes
	c.limitError = format.newLimitError
	c.eventCount = 0
	c.operandDepth = 0
	err := c.convertInput(format)
	if err != nil {
		err = c.locateError(input, err)
	}
	output := c.output
	c.output = nil
	if len(input) <= maxPooledInputBytes {
		converterPool.Put(c)
	}
	return output, err
}

func (c *converter) convertInput(format *messageFormat) error {
	if err := c.convertMessage(format); err != nil {
		return err
	}
	if _, err := c.decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return errors.New("unexpected text after the end of the value")
	}
	return nil
}

func (c *converter) locateError(input []byte, err error) *Error {
	offset := c.decoder.InputOffset()
	cause, isRefusal := errors.AsType[*apierror.Error](err)
	if !isRefusal {
		if syntaxErr, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
			offset = syntaxErr.ByteOffset
			err = syntaxErr.Err
			if errors.Is(err, jsontext.ErrDuplicateName) {
				err = fmt.Errorf("duplicate field %.80q", syntaxErr.JSONPointer.LastToken())
			}
		}
		cause = apierror.New(apierror.InvalidArgument, "invalid JSON at byte %d: %.200v", offset, err)
	}
	lineNumber := 1 + bytes.Count(input[:min(int(offset), len(input))], []byte{'\n'})
	return &Error{Cause: cause, LineNumber: lineNumber, IsSyntaxError: !isRefusal}
}

// addFieldPrefix puts the name of an enclosing field before that of a refusal.
func addFieldPrefix(err error, name string) error {
	refusal, isRefusal := errors.AsType[*apierror.Error](err)
	if !isRefusal {
		return err
	}
	switch field, hasField := refusal.Metadata[apierror.KeyField]; {
	case !hasField || field == requestField:
		return err
	case field != "" && field[0] != '[':
		name += "."
	}
	return refusal.WithFieldPrefix(name)
}

// refuseNext refuses the next value, whose field the callers name.
func (c *converter) refuseNext(expected string) error {
	token, err := c.decoder.ReadToken()
	if err != nil {
		return err
	}
	return apierror.NewInvalidField("", token.String(), "expected %s", expected)
}

func (c *converter) checkOutputSize() error {
	if excess := len(c.output) - c.outputLimit; excess > 0 {
		return c.limitError(excess)
	}
	return nil
}

// readString returns the next string without quotes and escapes. It is valid until the next call.
func (c *converter) readString() ([]byte, error) {
	quoted, err := c.decoder.ReadValue()
	if err != nil {
		return nil, err
	}
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1], nil
	}
	c.text, err = jsontext.AppendUnquote(c.text[:0], quoted)
	return c.text, err
}

// convertMembers calls convert for each member of the next value, an object. convert must read the member's value.
func (c *converter) convertMembers(convert func(name []byte) error) error {
	return c.convertContainer('{', '}', "an object", func(int) error {
		name, err := c.readString()
		if err != nil {
			return err
		}
		return convert(name)
	})
}

// convertElements calls convert for each element of the next value, an array. convert must read the element.
func (c *converter) convertElements(convert func(index int) error) error {
	return c.convertContainer('[', ']', "an array", convert)
}

func (c *converter) convertContainer(start, end jsontext.Kind, description string, convert func(index int) error) error {
	if c.decoder.PeekKind() != start {
		return c.refuseNext(description)
	}
	if _, err := c.decoder.ReadToken(); err != nil {
		return err
	}
	for index := 0; c.decoder.PeekKind() != end; index++ {
		if err := convert(index); err != nil {
			return err
		}
		if err := c.checkOutputSize(); err != nil {
			return err
		}
	}
	_, err := c.decoder.ReadToken()
	return err
}

// convertNested writes what convert appends as the length-delimited field number.
func (c *converter) convertNested(number protowire.Number, convert func() error) error {
	c.output = append(protowire.AppendTag(c.output, number, protowire.BytesType), 0)
	start := len(c.output)
	if err := convert(); err != nil {
		return err
	}
	c.output = wire.EndField(c.output, start)
	return nil
}

func (c *converter) convertMessage(format *messageFormat) error {
	if format.convert != nil {
		return format.convert(c)
	}
	var seenFields uint64
	return c.convertMembers(func(name []byte) error {
		field := format.fields[string(name)]
		if field == nil {
			return apierror.New(apierror.InvalidArgument, "unknown field %.80q", name)
		}
		if c.decoder.PeekKind() == 'n' {
			return c.decoder.SkipValue()
		}
		if seenFields&field.presenceBit != 0 {
			return apierror.New(apierror.InvalidArgument, "field %q repeats or conflicts with an earlier field", name)
		}
		seenFields |= field.presenceBit
		if err := c.convertField(field); err != nil {
			return addFieldPrefix(err, field.name)
		}
		return nil
	})
}

// convertOperand converts a Predicate inside another, and bounds that recursion.
func (c *converter) convertOperand(format *messageFormat) error {
	c.operandDepth++
	defer func() { c.operandDepth-- }()
	if c.operandDepth >= limits.MaxPredicateDepth {
		return predicate.NewDepthError("")
	}
	return c.convertMessage(format)
}

func (c *converter) convertField(field *fieldFormat) error {
	switch {
	case field.isVector:
		return c.convertNested(field.number, c.convertVector)
	case !field.isList:
		return c.convertSingle(field)
	}
	return c.convertElements(func(index int) error {
		if index == field.maxCount {
			return apierror.NewLimitExceeded("", index+1, field.maxCount, "or more elements")
		}
		if field.isEventList {
			c.eventCount++
		}
		if c.eventCount > limits.MaxEventsPerRequest {
			return apierror.NewLimitExceeded(requestField, c.eventCount, limits.MaxEventsPerRequest, "or more events")
		}
		if err := c.convertSingle(field); err != nil {
			return addFieldPrefix(err, "["+strconv.Itoa(index)+"]")
		}
		return nil
	})
}

func (c *converter) convertSingle(field *fieldFormat) error {
	if field.message != nil {
		return c.convertNested(field.number, func() error { return c.convertMessage(field.message) })
	}
	return c.convertScalar(field)
}
