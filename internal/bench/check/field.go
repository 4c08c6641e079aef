package check

import (
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// A tag is a field's number, shifted by tagShift, and its wire type. A field of another type than expected is ignored,
// and so is missing from the answer.
const (
	tagShift    = 3
	varintType  = uint64(protowire.VarintType)
	bytesType   = uint64(protowire.BytesType)
	fixed32Type = uint64(protowire.Fixed32Type)
	fixed64Type = uint64(protowire.Fixed64Type)
)

// fieldReader iterates over the fields of an encoded message. The checker has its own, so that it cannot share a
// mistake with the servers'.
type fieldReader struct {
	rest []byte
	// isMalformed is shared with the readers of the enclosing messages.
	isMalformed *bool

	tag     uint64
	bytes   []byte
	integer uint64
}

// enter returns a reader of the message in the current field.
func (r *fieldReader) enter() fieldReader {
	return fieldReader{rest: r.bytes, isMalformed: r.isMalformed}
}

func (r *fieldReader) next() bool {
	if len(r.rest) == 0 {
		return false
	}
	// Most fields are short strings and messages, whose tag and length have one byte each.
	if rest := r.rest; len(rest) >= 2 && rest[0]&0x87 == byte(bytesType) && rest[0]>>tagShift != 0 && rest[1] < 0x80 && int(rest[1]) <= len(rest)-2 {
		end := 2 + int(rest[1])
		r.tag = uint64(rest[0])
		r.bytes = rest[2:end]
		r.rest = rest[end:]
		return true
	}
	tag, size := protowire.ConsumeVarint(r.rest)
	if size < 0 || tag>>tagShift == 0 {
		*r.isMalformed = true
		return false
	}
	value := r.rest[size:]
	switch wireType := tag & (1<<tagShift - 1); {
	case wireType == bytesType:
		r.bytes, size = protowire.ConsumeBytes(value)
	case wireType == varintType:
		r.integer, size = protowire.ConsumeVarint(value)
	case wireType == fixed64Type:
		r.integer, size = protowire.ConsumeFixed64(value)
	case wireType == fixed32Type && len(value) >= 4:
		r.integer = uint64(binary.LittleEndian.Uint32(value))
		size = 4
	default:
		size = -1
	}
	if size < 0 {
		*r.isMalformed = true
		return false
	}
	r.tag = tag
	r.rest = value[size:]
	return true
}

// readDuration decodes a google.protobuf.Duration.
func readDuration(fields fieldReader) time.Duration {
	var seconds, nanoseconds time.Duration
	for fields.next() {
		switch fields.tag {
		case 1<<tagShift | varintType:
			seconds = time.Duration(fields.integer)
		case 2<<tagShift | varintType:
			nanoseconds = time.Duration(fields.integer)
		}
	}
	return seconds*time.Second + nanoseconds
}
