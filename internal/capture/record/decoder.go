package record

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

const (
	// avroHeaderBytes is the size of a zero byte and a schema's id, with which Confluent's serializers begin a record.
	avroHeaderBytes = 5
	// maxCachedSchemas bounds the schemas of Kafka Connect that a Decoder keeps.
	maxCachedSchemas = 64
)

// ErrNullValue is the InvalidError for a record whose value is null. Kafka Connect reads it as a record without a value.
var ErrNullValue = NewInvalidError("the record is null, expected an object")

// Object is a decoded JSON object.
type Object struct {
	Fields []Field
	Schema *Schema
}

// Decoder decodes records. A result is valid until the next call. It is not safe for concurrent use.
type Decoder struct {
	// Registry is set if the records are in Avro.
	Registry *Registry

	splitter   Splitter
	transcoder avroTranscoder
	transcoded []byte
	fields     []Field
	wrappers   []wrapper

	trailingText   []byte
	trailingSchema *Schema
}

// wrapper is what Kafka Connect's JsonConverter writes before the payload of each record with one schema.
type wrapper struct {
	prefix []byte
	schema *Schema
}

// DecodeObject decodes a record that is an Avro record, or a JSON object with or without Kafka Connect's schema.
func (d *Decoder) DecodeObject(ctx context.Context, data []byte) (Object, error) {
	if d.Registry != nil {
		value, schema, err := d.transcodeAvro(ctx, data)
		if err != nil {
			return Object{}, err
		}
		return d.splitObject(value, schema)
	}
	if HasAvroHeader(data) {
		return Object{}, NewInvalidError(`the record is not JSON; if the topic has Avro, set "format: avro"`)
	}
	object, err := d.splitObject(d.cutKnownWrapper(data))
	if errors.Is(err, ErrNullValue) {
		return object, err
	}
	if err == nil && (object.Schema != nil || !isWrapper(object.Fields)) {
		return object, nil
	}
	payload, schema, err := d.unwrap(data)
	if err != nil {
		return Object{}, err
	}
	return d.splitObject(payload, schema)
}

// cutKnownWrapper returns the payload of a record with a cached schema, without validating it, or else data.
func (d *Decoder) cutKnownWrapper(data []byte) ([]byte, *Schema) {
	for _, known := range d.wrappers {
		if payload, isWrapped := bytes.CutPrefix(data, known.prefix); isWrapped && bytes.HasSuffix(payload, []byte("}")) {
			return payload[:len(payload)-1], known.schema
		}
	}
	return data, nil
}

// unwrap returns the payload and the schema of a JSON object, which is its own payload if it has no schema.
func (d *Decoder) unwrap(data []byte) ([]byte, *Schema, error) {
	object, err := d.splitObject(data, nil)
	if err != nil || !isWrapper(object.Fields) {
		return data, nil, err
	}
	if isPayloadFirst := string(object.Fields[0].Name) == "payload"; isPayloadFirst {
		schema, err := d.getTrailingSchema(object.Fields[1].Value)
		return object.Fields[0].Value, schema, err
	}
	payload := object.Fields[1].Value
	if _, schema := d.cutKnownWrapper(data); schema != nil {
		return payload, schema, nil
	}
	schema, err := parseConnectSchema(object.Fields[0].Value)
	if schema != nil {
		// The capacities of both slices end at the same byte.
		prefix := bytes.Clone(data[:cap(data)-cap(payload)])
		d.wrappers = append(d.wrappers[len(d.wrappers)/maxCachedSchemas:], wrapper{prefix: prefix, schema: schema})
	}
	return payload, schema, err
}

// getTrailingSchema parses a schema that follows its payload, unless it is the same as the last such one.
func (d *Decoder) getTrailingSchema(text []byte) (*Schema, error) {
	if !bytes.Equal(text, d.trailingText) {
		schema, err := parseConnectSchema(text)
		if err != nil {
			return nil, err
		}
		d.trailingText = bytes.Clone(text)
		d.trailingSchema = schema
	}
	return d.trailingSchema, nil
}

// HasAvroHeader reports whether data begins as a record of Confluent's serializers does.
func HasAvroHeader(data []byte) bool { return len(data) >= avroHeaderBytes && data[0] == 0 }

func isWrapper(fields []Field) bool {
	if len(fields) != 2 {
		return false
	}
	schema, payload := fields[0], fields[1]
	if string(schema.Name) == "payload" {
		schema, payload = payload, schema
	}
	return string(schema.Name) == "schema" && string(payload.Name) == "payload" && (schema.Value[0] == '{' || isNull(schema.Value))
}

func (d *Decoder) transcodeAvro(ctx context.Context, data []byte) (value []byte, schema *Schema, err error) {
	if !HasAvroHeader(data) {
		return nil, nil, NewInvalidError("the record does not begin with a zero byte and the id of an Avro schema")
	}
	writerType, err := d.Registry.getType(ctx, binary.BigEndian.Uint32(data[1:]))
	if err != nil {
		return nil, nil, err
	}
	writerType, body := writerType.selectBranch(data[avroHeaderBytes:])
	d.transcoded, err = d.transcoder.appendJSON(d.transcoded[:0], body, writerType)
	return d.transcoded, writerType.schema, err
}

func (d *Decoder) splitObject(text []byte, schema *Schema) (object Object, err error) {
	if string(bytes.TrimSpace(text)) == "null" {
		return Object{}, ErrNullValue
	}
	d.fields, err = d.splitter.AppendFields(d.fields[:0], text)
	return Object{Fields: d.fields, Schema: schema}, err
}

// DecodeKey is DecodeObject for the key of a record, which may be JSON beside an Avro value. If scalarName is not
// empty, a key that is no object becomes the field of that name. Such a key can also be a text without quotes.
func (d *Decoder) DecodeKey(ctx context.Context, data []byte, scalarName string) (Object, error) {
	var value []byte
	var schema *Schema
	var err error
	switch {
	case len(data) == 0:
		return Object{}, NewInvalidError("the record has no key")
	case d.Registry != nil && HasAvroHeader(data):
		if value, schema, err = d.transcodeAvro(ctx, data); err != nil {
			return Object{}, err
		}
	case data[0] == '{':
		if value, schema, err = d.unwrap(data); err != nil {
			return Object{}, err
		}
	case data[0] == '"' && jsontext.Value(data).IsValid():
		value = bytes.TrimSpace(data)
	case !utf8.Valid(data) || bytes.IndexByte(data, 0) >= 0:
		return Object{}, NewInvalidError("the record's key is binary, expected a text, JSON or Avro")
	default:
		value, _ = jsontext.AppendQuote(nil, data) // It is UTF-8.
	}
	if value[0] == '{' || scalarName == "" {
		return d.splitObject(value, schema)
	}
	object := Object{Fields: []Field{{Name: []byte(scalarName), Value: value}}, Schema: newStructSchema()}
	object.Schema.addField(scalarName, schema)
	return object, nil
}
