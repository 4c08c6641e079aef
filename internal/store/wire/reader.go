// Package wire iterates over the fields of an encoded protobuf message without allocating.
package wire

import "google.golang.org/protobuf/encoding/protowire"

// Reader holds the current field of a message.
type Reader struct {
	Number protowire.Number
	// Bytes aliases the message if the field is length-delimited, and is nil otherwise.
	Bytes []byte
	// Varint is 0 unless the field is a varint.
	Varint uint64
	// Err is set once Next has found the message malformed.
	Err  error
	rest []byte
}

// NewReader returns a Reader that is positioned before the first field of message.
func NewReader(message []byte) Reader { return Reader{rest: message} }

// Next advances to the next field and reports whether there is one.
func (r *Reader) Next() bool {
	if len(r.rest) == 0 {
		return false
	}
	number, wireType, length := protowire.ConsumeTag(r.rest)
	if length >= 0 {
		r.Number, r.Bytes, r.Varint, r.rest = number, nil, 0, r.rest[length:]
		switch wireType {
		case protowire.BytesType:
			r.Bytes, length = protowire.ConsumeBytes(r.rest)
		case protowire.VarintType:
			r.Varint, length = protowire.ConsumeVarint(r.rest)
		default:
			length = protowire.ConsumeFieldValue(number, wireType, r.rest)
		}
	}
	if length < 0 {
		r.Err, r.rest = protowire.ParseError(length), nil
		return false
	}
	r.rest = r.rest[length:]
	return true
}
