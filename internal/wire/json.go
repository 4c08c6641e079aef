package wire

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// JSONFormat converts an encoded message to the canonical JSON of protobuf, with the field names of the .proto file,
// without decoding it. It supports the field types of the read API. See journal/public-interfaces.md.
type JSONFormat struct {
	name protoreflect.FullName
	// fields is indexed by field number.
	fields []*jsonField
}

type jsonField struct {
	// key is the quoted name and the colon.
	key    string
	kind   protoreflect.Kind
	isList bool
	enum   protoreflect.EnumValueDescriptors
	// appendMessage is set for a message field.
	appendMessage func(destination, message []byte) ([]byte, error)
}

// NewJSONFormat prepares the conversion of a message type that is not recursive and has field numbers below 64.
// The content of the message fields named in convertedFields must already be JSON.
func NewJSONFormat(descriptor protoreflect.MessageDescriptor, convertedFields ...protoreflect.FullName) *JSONFormat {
	format := &JSONFormat{name: descriptor.FullName(), fields: make([]*jsonField, 64)}
	for i := range descriptor.Fields().Len() {
		source := descriptor.Fields().Get(i)
		field := &jsonField{key: `"` + source.TextName() + `":`, kind: source.Kind(), isList: source.IsList()}
		switch {
		case source.Enum() != nil:
			field.enum = source.Enum().Values()
		case source.Message() == nil:
		case slices.Contains(convertedFields, source.FullName()):
			field.appendMessage = func(destination, content []byte) ([]byte, error) { return append(destination, content...), nil }
		case source.Message().FullName() == "google.protobuf.Struct":
			field.appendMessage = AppendJSONStruct
		case source.Message().FullName() == "google.protobuf.Duration":
			field.appendMessage = appendJSONDuration
		default:
			field.appendMessage = NewJSONFormat(source.Message(), convertedFields...).Append
		}
		format.fields[source.Number()] = field
	}
	return format
}

// Append appends message as a JSON object. Strings must be UTF-8 and numbers finite. The elements of a repeated
// field must be adjacent, and no other field may occur twice.
func (f *JSONFormat) Append(destination, message []byte) (_ []byte, err error) {
	destination = append(destination, '{')
	var previous *jsonField
	var seenNumbers uint64
	fields := Reader{Rest: message}
	for fields.Next() {
		if int(fields.Number) >= len(f.fields) || f.fields[fields.Number] == nil {
			continue
		}
		field := f.fields[fields.Number]
		switch {
		case field == previous && field.isList:
			destination = append(destination[:len(destination)-1], ',') // replaces the closing bracket
		case seenNumbers&(1<<fields.Number) != 0:
			return nil, fmt.Errorf("field %d of %s occurs again", fields.Number, f.name)
		case !field.isList && field.appendMessage == nil && fields.Integer == 0 && len(fields.Bytes) == 0:
			continue
		default:
			destination = append(appendSeparator(destination), field.key...)
			if field.isList {
				destination = append(destination, '[')
			}
		}
		previous, seenNumbers = field, seenNumbers|1<<fields.Number
		if destination, err = field.appendValue(destination, &fields); err != nil {
			return nil, err
		}
		if field.isList {
			destination = append(destination, ']')
		}
	}
	return closeJSON(destination, '}', &fields)
}

func (f *jsonField) appendValue(destination []byte, value *Reader) ([]byte, error) {
	switch f.kind {
	case protoreflect.MessageKind:
		return f.appendMessage(destination, value.Bytes)
	case protoreflect.StringKind:
		return AppendJSONString(destination, value.Bytes), nil
	case protoreflect.BytesKind:
		return append(base64.StdEncoding.AppendEncode(append(destination, '"'), value.Bytes), '"'), nil
	case protoreflect.Uint64Kind:
		return append(strconv.AppendUint(append(destination, '"'), value.Integer, 10), '"'), nil
	case protoreflect.FloatKind:
		return AppendJSONNumber(destination, float64(math.Float32frombits(uint32(value.Integer))), 32), nil
	case protoreflect.Uint32Kind:
		return strconv.AppendUint(destination, value.Integer, 10), nil
	case protoreflect.BoolKind:
		return strconv.AppendBool(destination, value.Integer != 0), nil
	case protoreflect.EnumKind:
		if known := f.enum.ByNumber(protoreflect.EnumNumber(value.Integer)); known != nil {
			return strconv.AppendQuote(destination, string(known.Name())), nil
		}
		return strconv.AppendInt(destination, int64(value.Integer), 10), nil
	default:
		return nil, fmt.Errorf("field %s has the unsupported type %v", f.key, f.kind)
	}
}

// appendSeparator appends a comma, unless destination ends with the start of an object or array.
func appendSeparator(destination []byte) []byte {
	if last := destination[len(destination)-1]; last == '{' || last == '[' {
		return destination
	}
	return append(destination, ',')
}

func closeJSON(destination []byte, delimiter byte, fields *Reader) ([]byte, error) {
	if fields.IsMalformed {
		return nil, fmt.Errorf("a message is malformed after field %d", fields.Number)
	}
	return append(destination, delimiter), nil
}

// readPair returns the fields of a map entry, or of another message with the same two field numbers.
func readPair(message []byte) (first, second Reader) {
	for fields := (Reader{Rest: message}); fields.Next(); {
		if fields.Number == fieldnumber.FieldsEntryKey {
			first = fields
		} else {
			second = fields
		}
	}
	return first, second
}

// appendJSONDuration appends a duration that is not negative.
func appendJSONDuration(destination, message []byte) ([]byte, error) {
	seconds, nanoseconds := readPair(message)
	fraction := strconv.FormatUint(1e9+nanoseconds.Integer, 10)[1:]
	for strings.HasSuffix(fraction, "000") {
		fraction = fraction[:len(fraction)-3]
	}
	destination = strconv.AppendUint(append(destination, '"'), seconds.Integer, 10)
	if fraction != "" {
		destination = append(append(destination, '.'), fraction...)
	}
	return append(destination, `s"`...), nil
}

// AppendJSONStruct appends an encoded google.protobuf.Struct as a JSON object.
func AppendJSONStruct(destination, message []byte) (_ []byte, err error) {
	destination = append(destination, '{')
	entries := Reader{Rest: message}
	for entries.Next() {
		if entries.Number != fieldnumber.StructFields {
			continue
		}
		key, value := readPair(entries.Bytes)
		destination = append(AppendJSONString(appendSeparator(destination), key.Bytes), ':')
		if destination, err = appendJSONValue(destination, value.Bytes); err != nil {
			return nil, err
		}
	}
	return closeJSON(destination, '}', &entries)
}

func appendJSONValue(destination, message []byte) (_ []byte, err error) {
	for value := (Reader{Rest: message}); value.Next(); {
		switch value.Number {
		case fieldnumber.ValueNullValue:
			return append(destination, "null"...), nil
		case fieldnumber.ValueNumberValue:
			return AppendJSONNumber(destination, math.Float64frombits(value.Integer), 64), nil
		case fieldnumber.ValueStringValue:
			return AppendJSONString(destination, value.Bytes), nil
		case fieldnumber.ValueBoolValue:
			return strconv.AppendBool(destination, value.Integer != 0), nil
		case fieldnumber.ValueStructValue:
			return AppendJSONStruct(destination, value.Bytes)
		case fieldnumber.ValueListValue:
			return appendJSONList(destination, value.Bytes)
		}
	}
	return nil, fmt.Errorf("a value of %d bytes has no kind", len(message))
}

func appendJSONList(destination, message []byte) (_ []byte, err error) {
	destination = append(destination, '[')
	elements := Reader{Rest: message}
	for elements.Next() {
		if elements.Number != fieldnumber.ListValueValues {
			continue
		}
		if destination, err = appendJSONValue(appendSeparator(destination), elements.Bytes); err != nil {
			return nil, err
		}
	}
	return closeJSON(destination, ']', &elements)
}

// AppendJSONNumber appends the shortest form of a finite float of bitSize bits.
func AppendJSONNumber(destination []byte, number float64, bitSize int) []byte {
	if magnitude := math.Abs(number); magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e21) {
		return strconv.AppendFloat(destination, number, 'e', -1, bitSize)
	}
	return strconv.AppendFloat(destination, number, 'f', -1, bitSize)
}

// AppendJSONString appends UTF-8 text in quotes.
func AppendJSONString(destination, text []byte) []byte {
	destination = append(destination, '"')
	for {
		count := countUnescapedBytes(text)
		if destination = append(destination, text[:count]...); count == len(text) {
			return append(destination, '"')
		}
		const hexDigits = "0123456789abcdef"
		if index := strings.IndexByte("\"\\\n\r\t", text[count]); index >= 0 {
			destination = append(destination, '\\', `"\nrt`[index])
		} else {
			destination = append(destination, '\\', 'u', '0', '0', hexDigits[text[count]>>4], hexDigits[text[count]&15])
		}
		text = text[count+1:]
	}
}

// countUnescapedBytes returns the index of the first quote, backslash or control character, or len(text).
func countUnescapedBytes(text []byte) (count int) {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for count = skipUnescapedBlocks(text); count+8 <= len(text); count += 8 {
		// A subtraction sets the high bit of a byte below 0x80 only if some byte is below the subtrahend.
		word := binary.LittleEndian.Uint64(text[count:])
		if ((word-ones*' ')|((word^ones*'"')-ones)|((word^ones*'\\')-ones))&^word&highBits != 0 {
			break
		}
	}
	for count < len(text) && text[count] >= ' ' && text[count] != '"' && text[count] != '\\' {
		count++
	}
	return count
}
