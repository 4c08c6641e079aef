package wire

import "encoding/binary"

// AppendSized appends the length of value as a varint, and then value.
func AppendSized(destination, value []byte) []byte {
	return append(binary.AppendUvarint(destination, uint64(len(value))), value...)
}

// CutSized reverses AppendSized. It panics unless encoded begins with a result of that.
func CutSized(encoded []byte) (value, rest []byte) {
	size, sizeBytes := binary.Uvarint(encoded)
	return encoded[sizeBytes:][:size], encoded[sizeBytes+int(size):]
}
