// Package record converts JSON and Avro records to the rows that package mapping takes.
//
// A Decoder brings every record into one form: JSON as Kafka Connect writes it, with an optional Schema. A Mapper
// converts the fields of such an object to the texts that PostgreSQL has for the same values, and gives its events.
// The mappers of all goroutines share a Catalog, which adds new fields to the cluster's schema.
//
// Invariants:
//   - An error that a record's own bytes cause is an InvalidError. Any other error concerns every record.
//   - Errors name fields, but never quote a value.
package record

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// InvalidError says why one record cannot be used.
type InvalidError struct{ Cause string }

func (e *InvalidError) Error() string { return e.Cause }

// NewInvalidError returns an *InvalidError with a formatted cause.
func NewInvalidError(format string, arguments ...any) error {
	return &InvalidError{Cause: fmt.Sprintf(format, arguments...)}
}

// Schema is the type of a value. A nil Schema stands for a value whose JSON alone shows its type.
type Schema struct {
	kind mapping.Kind
	// convert is nil if the JSON value needs no conversion.
	convert converter
	// fields is set for a struct, and element for an array or a map.
	fields  map[string]*Schema
	element *Schema
	// defaults has the JSON of the default of each field of a struct that has one.
	defaults map[string]string
	// isOptional has the fields of a struct that Kafka Connect's JSON declares optional.
	isOptional map[string]bool
	// hasNestedConversion is true if a field or an element, at any depth, has a converter.
	hasNestedConversion bool
	// lacksPlaceholder is true for an array or a struct, which Debezium can send as null when its value is unavailable.
	lacksPlaceholder bool
}

// GetField returns the schema of a struct's field, or nil. s may be nil.
func (s *Schema) GetField(name string) *Schema {
	if s == nil {
		return nil
	}
	return s.fields[name]
}

// HasDefaultValue reports whether field has the default that s, which may be nil, gives for it.
func (s *Schema) HasDefaultValue(field Field) bool {
	return s != nil && s.defaults[string(field.Name)] == string(field.Value)
}

// IsOptional reports whether s, which may be nil, shows that field can be null.
func (s *Schema) IsOptional(field Field) bool { return s != nil && s.isOptional[string(field.Name)] }

// LacksPlaceholder reports whether Debezium can send null for an unavailable value of this type. A nil s may be any type.
func (s *Schema) LacksPlaceholder() bool { return s == nil || s.lacksPlaceholder }

func (s *Schema) needsConversion() bool {
	return s != nil && (s.convert != nil || s.hasNestedConversion)
}

func (s *Schema) addField(name string, field *Schema) {
	s.fields[name] = field
	s.hasNestedConversion = s.hasNestedConversion || field.needsConversion()
}

func newStructSchema() *Schema {
	return &Schema{kind: mapping.JSON, fields: map[string]*Schema{}, defaults: map[string]string{}, lacksPlaceholder: true}
}

func newArraySchema(element *Schema) *Schema {
	return &Schema{kind: mapping.JSON, element: element, hasNestedConversion: element.needsConversion(), lacksPlaceholder: true}
}

func newMapSchema(element *Schema) *Schema {
	return &Schema{kind: mapping.JSON, element: element, hasNestedConversion: element.needsConversion()}
}

// schemaByPrimitive has the primitive types of Kafka Connect's JSON and of Avro.
var schemaByPrimitive = map[string]*Schema{
	"boolean": {kind: mapping.Bool},
	"int8":    {kind: mapping.Integer},
	"int16":   {kind: mapping.Integer},
	"int32":   {kind: mapping.Integer},
	"int64":   {kind: mapping.Integer},
	"int":     {kind: mapping.Integer},
	"long":    {kind: mapping.Integer},
	"float":   {kind: mapping.Float32},
	"double":  {kind: mapping.Float64},
	"string":  {kind: mapping.Text},
	"enum":    {kind: mapping.Text},
	"bytes":   {kind: mapping.Text, convert: convertBytes},
	"fixed":   {kind: mapping.Text, convert: convertBytes},
}

// connectSchema is a schema as Kafka Connect's JsonConverter writes it.
type connectSchema struct {
	Type       string            `json:"type"`
	Name       string            `json:"name"`
	Field      string            `json:"field"`
	Optional   bool              `json:"optional"`
	Default    jsontext.Value    `json:"default"`
	Parameters map[string]string `json:"parameters"`
	Fields     []connectSchema   `json:"fields"`
	Items      *connectSchema    `json:"items"`
	Keys       *connectSchema    `json:"keys"`
	Values     *connectSchema    `json:"values"`
}

func parseConnectSchema(text []byte) (*Schema, error) {
	var parsed *connectSchema
	if json.Unmarshal(text, &parsed) != nil {
		return nil, NewInvalidError(`the field "schema" is not a schema of Kafka Connect`)
	}
	return parsed.toSchema(), nil
}

func (c *connectSchema) toSchema() *Schema {
	if c == nil {
		return nil
	}
	scale, _ := strconv.Atoi(c.Parameters["scale"]) // Only a decimal has one.
	if logical := findLogicalSchema(c.Name, scale); logical != nil {
		return logical
	}
	switch c.Type {
	case "struct":
		converted := newStructSchema()
		converted.isOptional = map[string]bool{}
		for index := range c.Fields {
			converted.addField(c.Fields[index].Field, c.Fields[index].toSchema())
			converted.defaults[c.Fields[index].Field] = string(c.Fields[index].Default)
			converted.isOptional[c.Fields[index].Field] = c.Fields[index].Optional
		}
		return converted
	case "array":
		return newArraySchema(c.Items.toSchema())
	case "map":
		return c.toMapSchema()
	}
	return schemaByPrimitive[c.Type]
}

// toMapSchema returns nil for a map without a logical type. Only one whose keys are strings is a JSON object.
func (c *connectSchema) toMapSchema() *Schema {
	converted := newMapSchema(c.Values.toSchema())
	converted.lacksPlaceholder = true
	switch hasStringKeys := c.Keys == nil || c.Keys.Type == "string"; {
	case !converted.needsConversion() && (hasStringKeys || !c.Keys.toSchema().needsConversion()):
		return nil
	case !hasStringKeys:
		converted.convert = func(_, _ []byte) ([]byte, error) {
			return nil, errors.New("the map has a logical type or bytes, and keys that are not strings")
		}
	}
	return converted
}
