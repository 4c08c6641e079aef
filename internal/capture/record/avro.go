package record

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/hamba/avro/v2"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/values"
)

const (
	// maxAvroDepth bounds the nesting of a recursive type.
	maxAvroDepth = 64
	// maxAvroJSONBytes bounds the JSON of one record. A few bytes can stand for any number of nulls.
	maxAvroJSONBytes = limits.MaxInputLineBytes
)

// avroType is a writer's schema, prepared for converting its records to JSON.
type avroType struct {
	baseType avro.Type
	// schema describes the JSON.
	schema *Schema
	// members are the fields of a record, the branches of a union, or the one type of an array's or map's values.
	members []*avroType
	// names are in JSON: those of a record's fields with their colons, or an enum's symbols.
	names [][]byte
	// size is that of a fixed.
	size int
	// isIncomplete is set while the fields of a record are compiled.
	isIncomplete bool
}

// compileAvro returns the type for source. named has the records that are compiled, so that a recursion ends.
func compileAvro(source avro.Schema, named map[string]*avroType) *avroType {
	if reference, isReference := source.(*avro.RefSchema); isReference {
		source = reference.Schema()
	}
	compiled := &avroType{baseType: source.Type(), schema: schemaByPrimitive[string(source.Type())]}
	switch typed := source.(type) {
	case *avro.RecordSchema:
		if existing := named[typed.FullName()]; existing != nil {
			// Its remaining fields may need a conversion.
			existing.schema.hasNestedConversion = existing.schema.hasNestedConversion || existing.isIncomplete
			return existing
		}
		named[typed.FullName()] = compiled
		compiled.schema = newStructSchema()
		compiled.isIncomplete = true
		for _, field := range typed.Fields() {
			member := compileAvro(field.Type(), named)
			compiled.members = append(compiled.members, member)
			compiled.names = append(compiled.names, append(quoteName(field.Name()), ':'))
			compiled.schema.addField(field.Name(), member.schema)
			if encoded, err := json.Marshal(field.Default()); err == nil && field.HasDefault() {
				compiled.schema.defaults[field.Name()] = string(encoded)
			}
		}
		compiled.isIncomplete = false
	case *avro.UnionSchema:
		for _, branch := range typed.Types() {
			member := compileAvro(branch, named)
			compiled.members = append(compiled.members, member)
			if member.baseType != avro.Null && (typed.Nullable() || len(typed.Types()) == 1) {
				compiled.schema = member.schema
			}
		}
	case *avro.ArraySchema:
		compiled.members = []*avroType{compileAvro(typed.Items(), named)}
		compiled.schema = newArraySchema(compiled.members[0].schema)
	case *avro.MapSchema:
		compiled.members = []*avroType{compileAvro(typed.Values(), named)}
		compiled.schema = newMapSchema(compiled.members[0].schema)
	case *avro.EnumSchema:
		for _, symbol := range typed.Symbols() {
			compiled.names = append(compiled.names, quoteName(symbol))
		}
	case *avro.FixedSchema:
		compiled.size = typed.Size()
	}
	if logical := findAvroLogicalSchema(source); logical != nil {
		compiled.schema = logical
	}
	return compiled
}

// selectBranch returns the branch that a record of a union has, and its bytes. It returns any other record as it is.
func (t *avroType) selectBranch(input []byte) (*avroType, []byte) {
	if index, length := binary.Varint(input); t.baseType == avro.Union && length > 0 && index >= 0 && index < int64(len(t.members)) {
		return t.members[index], input[length:]
	}
	return t, input
}

func quoteName(name string) []byte {
	quoted, _ := jsontext.AppendQuote(nil, name) // The name comes from JSON.
	return quoted
}

// findAvroLogicalSchema prefers the name that Kafka Connect's converters record, which is more exact.
func findAvroLogicalSchema(source avro.Schema) *Schema {
	var logicalName string
	var scale int
	if typed, canBeLogical := source.(avro.LogicalTypeSchema); canBeLogical && typed.Logical() != nil {
		logicalName = string(typed.Logical().Type())
		if decimal, isDecimal := typed.Logical().(*avro.DecimalLogicalSchema); isDecimal {
			scale = decimal.Scale()
		}
	}
	if typed, hasProperties := source.(avro.PropertySchema); hasProperties {
		connectName, _ := typed.Prop("connect.name").(string)
		if logical := schemaByLogicalName[connectName]; logical != nil {
			return logical
		}
		// The parser keeps a logical type that it cannot validate as a property, such as a decimal without a precision.
		if name, _ := typed.Prop("logicalType").(string); fitsLogicalType(source, name) {
			logicalName = name
		}
		parameters, _ := typed.Prop("connect.parameters").(map[string]any)
		if connectScale, hasScale := parameters["scale"].(string); hasScale {
			scale, _ = strconv.Atoi(connectScale) // Only a decimal has one.
			logicalName = connectName
		}
	}
	if logicalName == "uuid" && source.Type() == avro.Fixed {
		return &Schema{kind: mapping.Formatted, convert: convertFixedUUID}
	}
	return findLogicalSchema(logicalName, scale)
}

// fitsLogicalType reports whether source is the base of a logical type of Avro 1.12, which the parser does not know.
func fitsLogicalType(source avro.Schema, name string) bool {
	baseTypes := map[string]avro.Type{"timestamp-nanos": avro.Long, "local-timestamp-nanos": avro.Long, "big-decimal": avro.Bytes, "uuid": avro.Fixed}
	return baseTypes[name] == source.Type()
}

// avroTranscoder converts Avro to JSON. It is not safe for concurrent use.
type avroTranscoder struct {
	reader *avro.Reader
	// inputBytes is the size of the current record, which bounds each value in it.
	inputBytes int
	output     []byte
	scratch    []byte
	// conversionErr is the cause if appendBranch has failed.
	conversionErr error
}

// appendJSON appends the JSON for an Avro record of writerType.
func (t *avroTranscoder) appendJSON(output, input []byte, writerType *avroType) ([]byte, error) {
	if t.reader == nil {
		t.reader = avro.NewReader(nil, 0)
	}
	t.reader.Reset(input).Error = nil
	t.inputBytes = len(input)
	t.output, t.conversionErr = output, nil
	t.appendValue(writerType, 0)
	if t.conversionErr != nil {
		return nil, NewInvalidError("in a union: %v", t.conversionErr)
	}
	isComplete := t.reader.Error == nil
	t.reader.Peek()
	if hasEnded := errors.Is(t.reader.Error, io.EOF); !isComplete || !hasEnded {
		return nil, NewInvalidError("the record does not match its Avro schema, or has a string that is not UTF-8")
	}
	return t.output, nil
}

func (t *avroTranscoder) fail() { t.reader.ReportError("transcode", "invalid value") }

func (t *avroTranscoder) appendValue(valueType *avroType, depth int) {
	if t.reader.Error != nil || depth > maxAvroDepth || len(t.output) > maxAvroJSONBytes {
		t.fail()
		return
	}
	switch valueType.baseType {
	case avro.Null:
		t.output = append(t.output, "null"...)
	case avro.Boolean:
		t.output = strconv.AppendBool(t.output, t.reader.ReadBool())
	case avro.Int, avro.Long:
		t.output = strconv.AppendInt(t.output, t.reader.ReadLong(), 10)
	case avro.Float:
		if number := t.reader.ReadFloat(); t.checkFinite(float64(number)) {
			t.output = values.AppendFloat32(t.output, number)
		}
	case avro.Double:
		if number := t.reader.ReadDouble(); t.checkFinite(number) {
			t.output = strconv.AppendFloat(t.output, number, 'g', -1, 64)
		}
	case avro.String:
		t.appendString()
	case avro.Bytes:
		t.appendBase64(t.readBytes(t.reader.ReadLong()))
	case avro.Fixed:
		t.appendBase64(t.readBytes(int64(valueType.size)))
	case avro.Enum:
		if index, isValid := t.readIndex(len(valueType.names)); isValid {
			t.output = append(t.output, valueType.names[index]...)
		}
	case avro.Union:
		if index, isValid := t.readIndex(len(valueType.members)); isValid {
			t.appendBranch(valueType, valueType.members[index], depth)
		}
	case avro.Record:
		t.output = append(t.output, '{')
		for index, member := range valueType.members {
			t.output = append(t.output, valueType.names[index]...)
			t.appendValue(member, depth+1)
			t.output = append(t.output, ',')
		}
		t.closeContainer('}')
	case avro.Array:
		t.output = append(t.output, '[')
		t.appendBlocks(valueType, depth)
		t.closeContainer(']')
	case avro.Map:
		t.output = append(t.output, '{')
		t.appendBlocks(valueType, depth)
		t.closeContainer('}')
	default:
		t.fail()
	}
}

// appendBranch converts the logical types in the branch of a union that has no schema, because the JSON does not show
// which branch it was.
func (t *avroTranscoder) appendBranch(union, branch *avroType, depth int) {
	start := len(t.output)
	t.appendValue(branch, depth+1)
	if union.schema != nil || !branch.schema.needsConversion() || t.reader.Error != nil {
		return
	}
	var converted bytes.Buffer
	decoder := jsontext.NewDecoder(bytes.NewBuffer(t.output[start:]), allowDuplicateNames)
	if t.conversionErr = convertNested(jsontext.NewEncoder(&converted, allowDuplicateNames), decoder, branch.schema); t.conversionErr != nil {
		t.fail()
	}
	t.output = append(t.output[:start], bytes.TrimSpace(converted.Bytes())...)
}

// checkFinite appends a string for a number that JSON lacks, as Kafka Connect does.
func (t *avroTranscoder) checkFinite(number float64) bool {
	switch {
	case math.IsNaN(number):
		t.output = append(t.output, `"NaN"`...)
	case math.IsInf(number, 1):
		t.output = append(t.output, `"Infinity"`...)
	case math.IsInf(number, -1):
		t.output = append(t.output, `"-Infinity"`...)
	default:
		return true
	}
	return false
}

func (t *avroTranscoder) readIndex(count int) (index int64, isValid bool) {
	index = t.reader.ReadLong()
	if isValid = index >= 0 && index < int64(count); !isValid {
		t.fail()
	}
	return index, isValid
}

// readBytes returns bytes that are valid until its next call.
func (t *avroTranscoder) readBytes(size int64) []byte {
	if size < 0 || size > int64(t.inputBytes) {
		t.fail()
		return nil
	}
	t.scratch = append(t.scratch[:0], make([]byte, size)...)
	t.reader.Read(t.scratch)
	return t.scratch
}

func (t *avroTranscoder) appendString() {
	var err error
	if t.output, err = jsontext.AppendQuote(t.output, t.readBytes(t.reader.ReadLong())); err != nil {
		t.fail()
	}
}

func (t *avroTranscoder) appendBase64(content []byte) {
	t.output = append(base64.StdEncoding.AppendEncode(append(t.output, '"'), content), '"')
}

// appendBlocks appends each member of an array or a map, and a comma after it.
func (t *avroTranscoder) appendBlocks(container *avroType, depth int) {
	for t.reader.Error == nil {
		count, _ := t.reader.ReadBlockHeader()
		if count <= 0 {
			return
		}
		for ; count > 0 && t.reader.Error == nil; count-- {
			if container.baseType == avro.Map {
				t.appendString()
				t.output = append(t.output, ':')
			}
			t.appendValue(container.members[0], depth+1)
			t.output = append(t.output, ',')
		}
	}
}

func (t *avroTranscoder) closeContainer(delimiter byte) {
	if last := len(t.output) - 1; t.output[last] == ',' {
		t.output = t.output[:last]
	}
	t.output = append(t.output, delimiter)
}
