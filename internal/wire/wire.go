// Package wire reads and writes the protobuf messages of the read path in place, without allocation.
//
// Decoded slices alias their input. Field numbers are those of api/genpin/v1; the tests compare
// this package with the generated code.
package wire

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Reader iterates over the fields of one message.
type Reader struct {
	// Rest is the input after the current field.
	Rest   []byte
	Number protowire.Number
	// Bytes is the value of a length-delimited field, and Integer that of a varint or fixed-width field.
	Bytes   []byte
	Integer uint64
	// IsMalformed is set if Next stopped before the end of the input.
	IsMalformed bool
}

// Next advances to the next field and reports whether there is one.
func (r *Reader) Next() bool {
	data := r.Rest
	if len(data) == 0 {
		return false
	}
	// Most fields have a tag and a length of one byte each.
	if len(data) >= 2 && data[0]&0x87 == byte(protowire.BytesType) && data[1] < 0x80 && int(data[1])+2 <= len(data) {
		end := int(data[1]) + 2
		r.Number, r.Bytes, r.Integer, r.Rest = protowire.Number(data[0]>>3), data[2:end:end], 0, data[end:]
		return true
	}
	number, wireType, size := protowire.Number(data[0]>>3), protowire.Type(data[0]&7), 1
	if data[0] >= 0x80 || number == 0 {
		number, wireType, size = protowire.ConsumeTag(data)
	}
	if size > 0 {
		data, r.Number, r.Bytes, r.Integer = data[size:], number, nil, 0
		switch wireType {
		case protowire.BytesType:
			r.Bytes, size = protowire.ConsumeBytes(data)
		case protowire.VarintType:
			r.Integer, size = protowire.ConsumeVarint(data)
		case protowire.Fixed32Type:
			var value uint32
			value, size = protowire.ConsumeFixed32(data)
			r.Integer = uint64(value)
		case protowire.Fixed64Type:
			r.Integer, size = protowire.ConsumeFixed64(data)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, data)
		}
	}
	if size < 0 {
		r.Rest, r.IsMalformed = nil, true
		return false
	}
	r.Rest = data[size:]
	return true
}

// GetError returns an error if Next stopped before the end of the input.
func (r *Reader) GetError() error {
	if r.IsMalformed {
		return errors.New("invalid protobuf encoding")
	}
	return nil
}

// appendTag appends the tag of a field whose number is below 16.
func appendTag(destination []byte, number byte, wireType protowire.Type) []byte {
	return append(destination, number<<3|byte(wireType))
}

// AppendVarint appends a varint field, unless value is 0.
func AppendVarint(destination []byte, number byte, value uint64) []byte {
	if value == 0 {
		return destination
	}
	return binary.AppendUvarint(appendTag(destination, number, protowire.VarintType), value)
}

// AppendFixed32 appends a fixed32 or float field.
func AppendFixed32(destination []byte, number byte, value uint32) []byte {
	return binary.LittleEndian.AppendUint32(appendTag(destination, number, protowire.Fixed32Type), value)
}

// AppendHeader appends the tag and length of a field whose size bytes the caller appends next.
func AppendHeader(destination []byte, number byte, size int) []byte {
	return binary.AppendUvarint(appendTag(destination, number, protowire.BytesType), uint64(size))
}

// AppendBytes appends a length-delimited field, even if value is empty.
func AppendBytes[T string | []byte](destination []byte, number byte, value T) []byte {
	return append(AppendHeader(destination, number, len(value)), value...)
}

// BeginField starts a length-delimited field of unknown size. Pass start to EndField after appending the content.
func BeginField(destination []byte, number byte) (extended []byte, start int) {
	extended = AppendHeader(destination, number, 0)
	return extended, len(extended)
}

// EndField writes the length of the field that BeginField started. It moves content of 128 bytes or more.
func EndField(destination []byte, start int) []byte {
	size := len(destination) - start
	if extra := protowire.SizeVarint(uint64(size)) - 1; extra > 0 {
		destination = append(destination, make([]byte, extra)...)
		copy(destination[start+extra:], destination[start:])
	}
	binary.PutUvarint(destination[start-1:], uint64(size))
	return destination
}

// largeLengthBytes holds the length of a large field, which must be below 256 MiB. Decoders accept the padded varint.
const largeLengthBytes = 4

// BeginLargeField is BeginField for content that is too large to move. End it with EndLargeField.
func BeginLargeField(destination []byte, number byte) (extended []byte, start int) {
	extended = append(appendTag(destination, number, protowire.BytesType), make([]byte, largeLengthBytes)...)
	return extended, len(extended)
}

// EndLargeField writes the length of the field that BeginLargeField started.
func EndLargeField(destination []byte, start int) {
	size := len(destination) - start
	copy(destination[start-largeLengthBytes:], []byte{byte(size) | 0x80, byte(size>>7) | 0x80, byte(size>>14) | 0x80, byte(size >> 21)})
}

// Marshaler is a message with generated vtprotobuf methods.
type Marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT(destination []byte) (int, error)
}

// AppendMessage appends message as a length-delimited field.
func AppendMessage(destination []byte, number byte, message Marshaler) []byte {
	size := message.SizeVT()
	destination = slices.Grow(AppendHeader(destination, number, size), size)
	destination = destination[:len(destination)+size]
	// Generated code fails only for nested messages without vtprotobuf methods, and genpin has none.
	_, _ = message.MarshalToSizedBufferVT(destination)
	return destination
}

// Message is an encoded message that the gRPC codec sends and receives like a generated one. Receiving reuses its memory.
type Message []byte

// SizeVT returns the encoded size.
func (m *Message) SizeVT() int { return len(*m) }

// MarshalToSizedBufferVT copies m to the end of destination.
func (m *Message) MarshalToSizedBufferVT(destination []byte) (int, error) {
	return copy(destination[len(destination)-len(*m):], *m), nil
}

// UnmarshalVT appends data to m.
func (m *Message) UnmarshalVT(data []byte) error {
	*m = append(*m, data...)
	return nil
}

// Reset empties m.
func (m *Message) Reset() { *m = Recycle(*m, 1<<20) }

// Recycle returns buffer with length 0, or nil if its capacity is above maxCapacity.
func Recycle[T any](buffer []T, maxCapacity int) []T {
	if cap(buffer) > maxCapacity {
		return nil
	}
	return buffer[:0]
}

// AppendPacked appends a packed repeated varint field.
func AppendPacked(destination []byte, number byte, values []uint32) []byte {
	destination, start := BeginField(destination, number)
	for _, value := range values {
		destination = binary.AppendUvarint(destination, uint64(value))
	}
	return EndField(destination, start)
}

// Consumer is received like a generated message, and sees the encoded message in the receive buffer. It must not retain it.
type Consumer func(encoded []byte)

// SizeVT and MarshalToSizedBufferVT complete the codec's interface; a Consumer is never sent.
func (Consumer) SizeVT() int { return 0 }

// MarshalToSizedBufferVT writes nothing.
func (Consumer) MarshalToSizedBufferVT([]byte) (int, error) { return 0, nil }

// UnmarshalVT calls c.
func (c Consumer) UnmarshalVT(data []byte) error {
	c(data)
	return nil
}

// Reset does nothing.
func (Consumer) Reset() {}
