package wire

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Decoder is a generated message.
type Decoder interface{ UnmarshalVT(encoded []byte) error }

// DecodeExcept merges encoded into message, but passes each length-delimited field with one of numbers to divert. That
// gets the field's content, and the whole field with its tag.
func DecodeExcept(
	encoded []byte, message Decoder, divert func(number protowire.Number, content, field []byte) error, numbers ...protowire.Number,
) error {
	undecoded := encoded
	for fields, rest := (Reader{Rest: encoded}), encoded; fields.Next(); rest = fields.Rest {
		if fields.Bytes == nil || !slices.Contains(numbers, fields.Number) {
			continue
		}
		if len(undecoded) > len(rest) {
			if err := message.UnmarshalVT(undecoded[:len(undecoded)-len(rest)]); err != nil {
				return err
			}
		}
		undecoded = fields.Rest
		if err := divert(fields.Number, fields.Bytes, rest[:len(rest)-len(fields.Rest)]); err != nil {
			return err
		}
	}
	if len(undecoded) == 0 {
		return nil
	}
	return message.UnmarshalVT(undecoded)
}
