package record

import (
	"bytes"
	"cmp"
	"errors"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// Field is a member of a JSON object.
type Field struct {
	// Name is unquoted, and Value is valid JSON.
	Name, Value []byte
}

// Splitter finds the fields of JSON objects. Its zero value is ready, and it is not safe for concurrent use.
type Splitter struct {
	input   bytes.Buffer
	decoder jsontext.Decoder
}

// allowDuplicateNames saves a set of names for each object. Mapper checks those that it uses.
var allowDuplicateNames = jsontext.AllowDuplicateNames(true)

// AppendFields appends the fields of object, which refer to its bytes. Its error is an InvalidError.
func (s *Splitter) AppendFields(fields []Field, object []byte) ([]Field, error) {
	s.input = *bytes.NewBuffer(object)
	s.decoder.Reset(&s.input, allowDuplicateNames)
	if token, err := s.decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return nil, NewInvalidError("the record is not a JSON object")
	}
	for s.decoder.PeekKind() != '}' {
		name, nameErr := s.readValue(object)
		value, valueErr := s.readValue(object)
		if nameErr != nil || valueErr != nil {
			return nil, s.newSyntaxError()
		}
		fields = append(fields, Field{Name: Unquote(name), Value: value})
	}
	if _, err := s.decoder.ReadToken(); err != nil {
		return nil, s.newSyntaxError()
	}
	if _, err := s.decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, s.newSyntaxError()
	}
	return fields, nil
}

// readValue returns the next value as a part of object, which outlasts the decoder's next call.
func (s *Splitter) readValue(object []byte) ([]byte, error) {
	value, err := s.decoder.ReadValue()
	end := int(s.decoder.InputOffset())
	return object[end-len(value) : end], err
}

// newSyntaxError leaves out the decoder's message, which quotes the input.
func (s *Splitter) newSyntaxError() error {
	return NewInvalidError("the record is not valid JSON in UTF-8 after byte %d", s.decoder.InputOffset())
}

// FindField returns the value of the first field with name, or nil if there is none or it is null.
func FindField(fields []Field, name string) []byte {
	for _, field := range fields {
		if string(field.Name) == name && !isNull(field.Value) {
			return field.Value
		}
	}
	return nil
}

func isNull(value []byte) bool { return value[0] == 'n' }

// Unquote returns the content of a valid JSON string, and any other value as it is.
func Unquote(value []byte) []byte {
	if len(value) == 0 || value[0] != '"' {
		return value
	}
	if bytes.IndexByte(value, '\\') < 0 {
		return value[1 : len(value)-1]
	}
	content, _ := jsontext.AppendUnquote(nil, value) // The string is valid.
	return content
}

// getKind returns the kind of a valid JSON value with an optional schema.
func getKind(value []byte, schema *Schema) mapping.Kind {
	if schema != nil {
		return schema.kind
	}
	switch value[0] {
	case 'n':
		return mapping.Untyped
	case '"':
		return mapping.Text
	case 't', 'f':
		return mapping.Bool
	case '{', '[':
		return mapping.JSON
	}
	return mapping.Numeric
}

// convertValue returns the text of a valid JSON value other than null.
func convertValue(value []byte, schema *Schema) ([]byte, error) {
	switch {
	case schema != nil && schema.convert != nil && !isPlainDecimal(value, schema):
		return schema.convert(nil, Unquote(value))
	case value[0] != '{' && value[0] != '[':
		return Unquote(value), nil
	case !schema.needsConversion() && !bytes.ContainsAny(value, " \t\r\n"):
		return value, nil
	}
	var output bytes.Buffer
	decoder := jsontext.NewDecoder(bytes.NewBuffer(value), allowDuplicateNames)
	err := convertNested(jsontext.NewEncoder(&output, allowDuplicateNames), decoder, schema)
	return bytes.TrimSpace(output.Bytes()), err
}

// isPlainDecimal reports whether a decimal is a JSON number, as with JsonConverter's decimal.format=NUMERIC.
func isPlainDecimal(value []byte, schema *Schema) bool {
	return schema.kind == mapping.Numeric && getKind(value, nil) == mapping.Numeric
}

// convertNested copies the decoder's next value without white space, and converts the logical types within it.
func convertNested(encoder *jsontext.Encoder, decoder *jsontext.Decoder, schema *Schema) error {
	kind := decoder.PeekKind()
	if isContainer := kind == '{' || kind == '['; !isContainer || schema == nil || !schema.hasNestedConversion {
		value, err := decoder.ReadValue()
		if err != nil || kind == 'n' || schema == nil || schema.convert == nil {
			return errors.Join(err, encoder.WriteValue(value))
		}
		text, err := convertValue(value, schema)
		if err != nil {
			return err
		}
		if schema.kind == mapping.Numeric {
			return encoder.WriteValue(text)
		}
		return encoder.WriteToken(jsontext.String(string(text)))
	}
	if _, err := copyToken(encoder, decoder); err != nil {
		return err
	}
	for decoder.PeekKind() != '}' && decoder.PeekKind() != ']' {
		memberSchema := schema.element
		if kind == '{' {
			name, err := copyToken(encoder, decoder)
			if err != nil {
				return err
			}
			memberSchema = cmp.Or(schema.fields[name], schema.element)
		}
		if err := convertNested(encoder, decoder, memberSchema); err != nil {
			return err
		}
	}
	_, err := copyToken(encoder, decoder)
	return err
}

func copyToken(encoder *jsontext.Encoder, decoder *jsontext.Decoder) (text string, err error) {
	token, err := decoder.ReadToken()
	if err != nil {
		return "", err
	}
	return token.String(), encoder.WriteToken(token)
}
