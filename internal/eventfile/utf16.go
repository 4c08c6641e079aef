package eventfile

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

const (
	byteOrderMark = "\uFEFF"
	codeUnitBytes = 2
	// invalidUTF8Byte occurs in no valid UTF-8.
	invalidUTF8Byte = 0xFF
)

var errInvalidUTF16 = errors.New("invalid UTF-16: an unpaired surrogate or an incomplete code unit")

// NewTextReader converts input to UTF-8 if it starts with the byte order mark of UTF-16, and keeps the mark.
// The result of invalid UTF-16 is invalid UTF-8.
func NewTextReader(input io.Reader) (text io.Reader, isUTF16 bool, err error) {
	buffered := bufio.NewReader(input)
	prefix, err := buffered.Peek(codeUnitBytes)
	if err != nil && err != io.EOF {
		return nil, false, err
	}
	switch string(prefix) {
	case "\xFF\xFE":
		return transform.NewReader(buffered, utf16Decoder{byteOrder: binary.LittleEndian}), true, nil
	case "\xFE\xFF":
		return transform.NewReader(buffered, utf16Decoder{byteOrder: binary.BigEndian}), true, nil
	}
	return buffered, false, nil
}

// utf16Decoder converts UTF-16 to UTF-8. It writes invalidUTF8Byte for an unpaired surrogate or an incomplete code unit.
// The decoder of x/text writes U+FFFD, which valid input can contain too.
type utf16Decoder struct {
	transform.NopResetter
	byteOrder binary.ByteOrder
}

// Transform implements transform.Transformer.
func (d utf16Decoder) Transform(destination, source []byte, isAtEOF bool) (writtenCount, readCount int, err error) {
	for readCount < len(source) {
		if len(destination)-writtenCount < utf8.UTFMax {
			return writtenCount, readCount, transform.ErrShortDst
		}
		rest := source[readCount:]
		character, size := d.decodeRune(rest)
		if size > len(rest) && !isAtEOF {
			return writtenCount, readCount, transform.ErrShortSrc
		}
		if utf8.ValidRune(character) {
			writtenCount += utf8.EncodeRune(destination[writtenCount:], character)
		} else {
			destination[writtenCount] = invalidUTF8Byte
			writtenCount++
		}
		readCount += min(size, len(rest))
	}
	return writtenCount, readCount, nil
}

// decodeRune returns the first character of source, or -1 if that is invalid or incomplete. size exceeds len(source) if it is incomplete.
func (d utf16Decoder) decodeRune(source []byte) (character rune, size int) {
	if len(source) < codeUnitBytes {
		return -1, codeUnitBytes
	}
	first := rune(d.byteOrder.Uint16(source))
	if !utf16.IsSurrogate(first) {
		return first, codeUnitBytes
	}
	if len(source) < 2*codeUnitBytes {
		return -1, 2 * codeUnitBytes
	}
	character = utf16.DecodeRune(first, rune(d.byteOrder.Uint16(source[codeUnitBytes:])))
	if character == utf8.RuneError {
		return -1, codeUnitBytes
	}
	return character, 2 * codeUnitBytes
}
