// Package transcode converts the JSON form of a GetContextResponse to its protobuf encoding, for the checker.
//
// With protojson the generator would need more cores at the peak than the servers. The tests compare the two.
package transcode

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

var (
	responseDescriptor = (&genpinv1.GetContextResponse{}).ProtoReflect().Descriptor()
	transcoderPool     = sync.Pool{New: func() any { return &transcoder{} }}
)

// ConvertResponse passes the encoding of content to consume, which must not retain it. It fails for an unknown field,
// for a value of the wrong type, and for a property that is not a number or a string, which the benchmark never writes.
func ConvertResponse(content []byte, consume func(encodedResponse []byte)) error {
	t := transcoderPool.Get().(*transcoder)
	defer transcoderPool.Put(t)
	t.decoder.Reset(bytes.NewBuffer(content))
	t.output = t.output[:0]
	if err := t.appendMessage(responseDescriptor); err != nil {
		return err
	}
	if rest := bytes.TrimSpace(content[t.decoder.InputOffset():]); len(rest) > 0 {
		return fmt.Errorf("%d bytes follow the response", len(rest))
	}
	consume(t.output)
	return nil
}

type transcoder struct {
	decoder jsontext.Decoder
	output  []byte
}

// readCollection reads an object or an array, and calls readItem for as long as it has more.
func (t *transcoder) readCollection(opening, closing jsontext.Kind, readItem func() error) error {
	token, err := t.decoder.ReadToken()
	if err == nil && token.Kind() != opening {
		return fmt.Errorf("a value starts with %v: expected %v", token.Kind(), opening)
	}
	for err == nil && t.decoder.PeekKind() != closing {
		err = readItem()
	}
	if err == nil {
		_, err = t.decoder.ReadToken()
	}
	return err
}

// readString returns bytes that are valid until the next read.
func (t *transcoder) readString() ([]byte, error) {
	quoted, err := t.decoder.ReadValue()
	if err != nil {
		return nil, err
	}
	if quoted.Kind() == '"' && bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1], nil
	}
	return jsontext.AppendUnquote(nil, quoted)
}

func (t *transcoder) readNumber(bitSize int) (float64, error) {
	text, err := t.decoder.ReadValue()
	if err != nil {
		return 0, err
	}
	return strconv.ParseFloat(string(text), bitSize)
}

func (t *transcoder) appendMessage(descriptor protoreflect.MessageDescriptor) error {
	switch descriptor.FullName() {
	case "google.protobuf.Duration":
		return t.appendDuration()
	case "google.protobuf.Struct":
		return t.readCollection('{', '}', func() error { return t.appendNested(fieldnumber.StructFields, t.appendProperty) })
	}
	return t.readCollection('{', '}', func() error {
		name, err := t.readString()
		if err != nil {
			return err
		}
		field := descriptor.Fields().ByName(protoreflect.Name(name))
		if field == nil {
			return fmt.Errorf("%s has no field %q", descriptor.Name(), name)
		}
		if field.IsList() {
			return t.readCollection('[', ']', func() error { return t.appendField(field) })
		}
		return t.appendField(field)
	})
}

func (t *transcoder) appendField(field protoreflect.FieldDescriptor) error {
	number := byte(field.Number())
	switch field.Kind() {
	case protoreflect.MessageKind:
		return t.appendNested(number, func() error { return t.appendMessage(field.Message()) })
	case protoreflect.FloatKind:
		value, err := t.readNumber(32)
		t.output = wire.AppendFixed32(t.output, number, math.Float32bits(float32(value)))
		return err
	case protoreflect.Uint32Kind:
		value, err := t.readNumber(64)
		t.output = wire.AppendVarint(t.output, number, uint64(value))
		return err
	}
	text, err := t.readString()
	if err != nil {
		return fmt.Errorf("%s: %w", field.Name(), err)
	}
	return t.appendText(field, text)
}

// appendText appends a field whose JSON form is a string.
func (t *transcoder) appendText(field protoreflect.FieldDescriptor, text []byte) error {
	number := byte(field.Number())
	switch field.Kind() {
	case protoreflect.StringKind:
		t.output = wire.AppendBytes(t.output, number, text)
		return nil
	case protoreflect.BytesKind:
		return t.appendNested(number, func() (err error) {
			t.output, err = base64.StdEncoding.AppendDecode(t.output, text)
			return err
		})
	case protoreflect.Uint64Kind:
		value, err := strconv.ParseUint(string(text), 10, 64)
		t.output = wire.AppendVarint(t.output, number, value)
		return err
	case protoreflect.EnumKind:
		if named := field.Enum().Values().ByName(protoreflect.Name(text)); named != nil {
			t.output = wire.AppendVarint(t.output, number, uint64(named.Number()))
			return nil
		}
	}
	return fmt.Errorf("%s is %q: expected a value of kind %v", field.Name(), text, field.Kind())
}

func (t *transcoder) appendNested(number byte, appendContent func() error) error {
	var start int
	t.output, start = wire.BeginField(t.output, number)
	err := appendContent()
	t.output = wire.EndField(t.output, start)
	return err
}

func (t *transcoder) appendDuration() error {
	text, err := t.readString()
	if err != nil {
		return err
	}
	duration, err := time.ParseDuration(string(text))
	t.output = wire.AppendVarint(t.output, fieldnumber.DurationSeconds, uint64(duration/time.Second))
	t.output = wire.AppendVarint(t.output, fieldnumber.DurationNanos, uint64(duration%time.Second))
	return err
}

func (t *transcoder) appendProperty() error {
	name, err := t.readString()
	if err != nil {
		return err
	}
	t.output = wire.AppendBytes(t.output, fieldnumber.FieldsEntryKey, name)
	return t.appendNested(fieldnumber.FieldsEntryValue, func() error {
		if t.decoder.PeekKind() == '"' {
			text, err := t.readString()
			t.output = wire.AppendBytes(t.output, fieldnumber.ValueStringValue, text)
			return err
		}
		value, err := t.readNumber(64)
		t.output = protowire.AppendTag(t.output, fieldnumber.ValueNumberValue, protowire.Fixed64Type)
		t.output = protowire.AppendFixed64(t.output, math.Float64bits(value))
		return err
	})
}
