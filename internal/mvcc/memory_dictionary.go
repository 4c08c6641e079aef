package mvcc

import (
	"bytes"
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// A graph's values are encoded Node or Struct messages, most of whose bytes are
// the type, the property names and their framing. A graph engine stores a value
// that is not empty in one of two forms:
//
//	verbatim: 0, value
//	compact:  length of the value, index of the type or 0 for a Struct, properties
//	property: index of the name << kindBits | kind, payload
//
// All integers are uvarints. The forms exist only in memory: reads and exports
// return the bytes that were written.
const (
	// The payload of kindInteger is a number that is a whole number below 2^53.
	kindInteger = iota
	// The payload of kindNumber is a float64.
	kindNumber
	// The payload of kindString is a string, and that of kindValue any encoded Value, each with its length.
	kindString
	kindValue

	kindBits = 2
	kindMask = 1<<kindBits - 1

	// literalIndex replaces the index of a name that is not in the dictionary. The name follows, with its length.
	literalIndex = 0
	// A dictionary never shrinks, so these bound what data with ever new names can put in it.
	maxDictionaryNames     = 4096
	maxDictionaryNameBytes = 64
	// Every length in the entry of a known name and a string of up to maxShortStringBytes is one byte.
	maxShortStringBytes = 56
	// The names are a small part of a value above maxCompactBytes.
	maxCompactBytes = 16 << 10

	maxExactInteger = 1 << 53
	float64Bytes    = 8
)

// Tags of google.protobuf.Value.
const (
	tagNumberValue = fieldnumber.ValueNumberValue<<3 | byte(protowire.Fixed64Type)
	tagStringValue = fieldnumber.ValueStringValue<<3 | byte(protowire.BytesType)
)

// dictionary converts between values and their stored forms. A nil dictionary
// stores values as they are.
type dictionary struct {
	// entries has a fixed size. The writer sets an element before it publishes the
	// first value that refers to it, so readers need no further synchronization.
	entries [maxDictionaryNames]dictionaryEntry

	// The remaining fields belong to the writer.
	indexes  map[string]uint64
	stored   []byte
	expanded []byte
}

type dictionaryEntry struct {
	name string
	// numberPrefix is the Struct entry of a number with this name, without the 8 bytes of the number.
	numberPrefix string
}

func newDictionaryEntry(name string) dictionaryEntry {
	content := appendNumberValue(wire.AppendBytes(nil, fieldnumber.FieldsEntryKey, name), 0)
	encoded := wire.AppendBytes(nil, fieldnumber.StructFields, content)
	return dictionaryEntry{name: name, numberPrefix: string(encoded[:len(encoded)-float64Bytes])}
}

func newDictionary() *dictionary { return &dictionary{indexes: map[string]uint64{}} }

// getValueLength returns the length of the value that stored holds.
func (d *dictionary) getValueLength(stored []byte) int {
	if d == nil || len(stored) == 0 {
		return len(stored)
	}
	if stored[0] == 0 {
		return len(stored) - 1
	}
	length, _ := consumeUvarint(stored)
	return int(length)
}

// isMark reports whether stored holds the mark of an invalid item, which is no Node or Struct and so is verbatim.
func (d *dictionary) isMark(stored []byte) bool {
	if d == nil {
		return storewire.IsMark(stored)
	}
	return len(stored) > 0 && stored[0] == 0 && storewire.IsMark(stored[1:])
}

// encodeValue returns the stored form of value, which is valid until the next call.
func (d *dictionary) encodeValue(value []byte) []byte {
	if d == nil || len(value) == 0 {
		return value
	}
	if len(value) <= maxCompactBytes {
		d.stored = d.appendCompact(d.stored[:0], value)
		// The comparison makes every other content, or other encoding of the same content, verbatim.
		d.expanded = d.appendValue(d.expanded[:0], d.stored)
		if bytes.Equal(d.expanded, value) {
			return d.stored
		}
	}
	d.stored = append(d.stored[:0], 0)
	d.stored = append(d.stored, value...)
	return d.stored
}

// internName returns the index of name, or literalIndex if it cannot have one.
func (d *dictionary) internName(name []byte) uint64 {
	index, isKnown := d.indexes[string(name)]
	if isKnown {
		return index
	}
	index = uint64(len(d.indexes) + 1)
	if index == maxDictionaryNames || len(name) > maxDictionaryNameBytes {
		return literalIndex
	}
	d.entries[index] = newDictionaryEntry(string(name))
	d.indexes[d.entries[index].name] = index
	return index
}

// appendCompact appends a well-formed compact form, which expands to value if that is a canonical Node or Struct.
func (d *dictionary) appendCompact(stored, value []byte) []byte {
	stored = binary.AppendUvarint(stored, uint64(len(value)))
	typeIndex := uint64(0)
	properties := value
	node := wire.Reader{Rest: value}
	if node.Next() && node.Number == fieldnumber.NodeType {
		typeIndex = d.internName(node.Bytes)
		properties = nil
		if node.Next() {
			properties = node.Bytes
		}
	}
	stored = binary.AppendUvarint(stored, typeIndex)
	entries := wire.Reader{Rest: properties}
	for entries.Next() {
		entry := wire.Reader{Rest: entries.Bytes}
		if !entry.Next() {
			break
		}
		name := entry.Bytes
		if !entry.Next() {
			break
		}
		stored = d.appendCompactProperty(stored, name, entry.Bytes)
	}
	return stored
}

func (d *dictionary) appendCompactProperty(stored, name, value []byte) []byte {
	kind, integer, payload := classifyValue(value)
	index := d.internName(name)
	stored = binary.AppendUvarint(stored, index<<kindBits|kind)
	if index == literalIndex {
		stored = appendField(stored, name)
	}
	switch kind {
	case kindInteger:
		return binary.AppendUvarint(stored, integer)
	case kindNumber:
		return append(stored, payload...)
	default:
		return appendField(stored, payload)
	}
}

// classifyValue returns the kind of an encoded Value, and its integer or its other payload.
func classifyValue(value []byte) (kind, integer uint64, payload []byte) {
	if len(value) == 1+float64Bytes && value[0] == tagNumberValue {
		number := math.Float64frombits(binary.LittleEndian.Uint64(value[1:]))
		if !math.Signbit(number) && number < maxExactInteger && number == math.Trunc(number) {
			return kindInteger, uint64(number), nil
		}
		return kindNumber, 0, value[1:]
	}
	fields := wire.Reader{Rest: value}
	if fields.Next() && fields.Number == fieldnumber.ValueStringValue {
		return kindString, 0, fields.Bytes
	}
	return kindValue, 0, value
}

// appendValue appends the value that stored holds.
func (d *dictionary) appendValue(destination, stored []byte) []byte {
	if d == nil || len(stored) == 0 {
		return append(destination, stored...)
	}
	if stored[0] == 0 {
		return append(destination, stored[1:]...)
	}
	length, rest := consumeUvarint(stored)
	end := len(destination) + int(length)
	typeIndex, rest := consumeUvarint(rest)
	if typeIndex != 0 {
		destination = wire.AppendBytes(destination, fieldnumber.NodeType, d.entries[typeIndex].name)
		if len(destination) < end {
			destination = wire.AppendHeader(destination, fieldnumber.NodeProperties, getContentLength(end-len(destination)))
		}
	}
	return d.appendProperties(destination, rest)
}

// getContentLength returns the length of the content of a length-delimited field of fieldBytes, which is at most maxCompactBytes.
func getContentLength(fieldBytes int) int {
	const largestShortField = 2 + math.MaxInt8
	if fieldBytes <= largestShortField {
		return max(fieldBytes-2, 0)
	}
	return fieldBytes - 3
}

// appendProperties appends a Struct entry for each stored property.
func (d *dictionary) appendProperties(destination, stored []byte) []byte {
	for len(stored) > 0 {
		header, rest := consumeUvarint(stored)
		kind := header & kindMask
		known := &d.entries[header>>kindBits]
		isKnown := header>>kindBits != literalIndex
		switch {
		case isKnown && kind == kindInteger:
			var integer uint64
			integer, stored = consumeUvarint(rest)
			destination = append(destination, known.numberPrefix...)
			destination = binary.LittleEndian.AppendUint64(destination, math.Float64bits(float64(int64(integer))))
		case isKnown && kind == kindString && rest[0] <= maxShortStringBytes:
			end := 1 + int(rest[0])
			destination = known.appendShortString(destination, rest[:end])
			stored = rest[end:]
		default:
			destination, stored = d.appendProperty(destination, header, rest)
		}
	}
	return destination
}

// appendShortString appends the Struct entry of a string with a length prefix, by changing that of a number.
func (e *dictionaryEntry) appendShortString(destination, field []byte) []byte {
	start := len(destination)
	destination = append(destination, e.numberPrefix...)
	prefix := destination[start:]
	prefix[1] += byte(len(field) - float64Bytes)
	prefix[len(prefix)-2] = byte(1 + len(field))
	prefix[len(prefix)-1] = tagStringValue
	return append(destination, field...)
}

// appendProperty appends the Struct entry of any property, and returns what follows that in stored.
func (d *dictionary) appendProperty(destination []byte, header uint64, stored []byte) (extended, rest []byte) {
	rest = stored
	destination, start := wire.BeginField(destination, fieldnumber.StructFields)
	if header>>kindBits == literalIndex {
		var name []byte
		name, rest = consumeField(rest, maxCompactBytes)
		destination = wire.AppendBytes(destination, fieldnumber.FieldsEntryKey, name)
	} else {
		destination = wire.AppendBytes(destination, fieldnumber.FieldsEntryKey, d.entries[header>>kindBits].name)
	}
	var payload []byte
	switch header & kindMask {
	case kindInteger:
		var integer uint64
		integer, rest = consumeUvarint(rest)
		destination = appendNumberValue(destination, math.Float64bits(float64(integer)))
	case kindNumber:
		destination = appendNumberValue(destination, binary.LittleEndian.Uint64(rest))
		rest = rest[float64Bytes:]
	case kindString:
		payload, rest = consumeField(rest, maxCompactBytes)
		destination = wire.AppendHeader(destination, fieldnumber.FieldsEntryValue, 1+protowire.SizeBytes(len(payload)))
		destination = wire.AppendBytes(destination, fieldnumber.ValueStringValue, payload)
	case kindValue:
		payload, rest = consumeField(rest, maxCompactBytes)
		destination = wire.AppendBytes(destination, fieldnumber.FieldsEntryValue, payload)
	}
	return wire.EndField(destination, start), rest
}

func appendNumberValue(destination []byte, bits uint64) []byte {
	destination = wire.AppendHeader(destination, fieldnumber.FieldsEntryValue, 1+float64Bytes)
	destination = append(destination, tagNumberValue)
	return binary.LittleEndian.AppendUint64(destination, bits)
}

// consumeUvarint is binary.Uvarint for data that is known to be well-formed, and small enough to be inlined.
func consumeUvarint(data []byte) (value uint64, rest []byte) {
	for index, digit := range data {
		value |= uint64(digit&0x7f) << (7 * index & 63)
		if digit < 0x80 {
			return value, data[index+1:]
		}
	}
	return value, nil
}
