package walk

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
)

// A page token holds the sequencer's term of its generation as a suffix of the cursor's last id: U+0000 and 16 hexadecimal digits.
// The length of that id is then a varint that ends in a redundant zero byte, which distinguishes it from an id that has such an ending.
//
// Earlier releases refuse any additional field, but accept that varint, and resume after the id with its suffix. That is the same
// position, unless the next sibling's id begins with the last id and U+0000. Such a cursor ends in incompatibilityMarker, so that they
// refuse it. They also refuse an id that the suffix makes longer than limits.MaxIDBytes.

const (
	termSuffixBytes = 17
	// incompatibilityMarker is a truncated varint.
	incompatibilityMarker = "\x80"
)

// EncodeCursor returns the payload of the next page's token: NextCursor, which must not be empty, with term.
// It omits the term if that is 0, or if a host of an earlier release has closed the page.
func (w *Walker) EncodeCursor(term uint64) []byte {
	lastOffset, lastID := findLastID(w.NextCursor)
	if term == 0 || len(w.nextID) == 0 || lastOffset == 0 {
		return w.NextCursor
	}
	encoded := append(make([]byte, 0, len(w.NextCursor)+2*termSuffixBytes), w.NextCursor[:lastOffset]...)
	encoded = protowire.AppendVarint(encoded, uint64(len(lastID)+termSuffixBytes))
	encoded[len(encoded)-1] |= 0x80
	encoded = append(encoded, 0)
	encoded = fmt.Appendf(encoded, "%s\x00%016x", lastID, term)
	if bytes.HasPrefix(w.nextID, append(slices.Clip(lastID), 0)) {
		encoded = append(encoded, incompatibilityMarker...)
	}
	return encoded
}

// findLastID returns the last complete id of encodedCursor and the offset of its length, which is 0 if there is no id.
func findLastID(encodedCursor []byte) (lastOffset int, lastID []byte) {
	for offset := hashBytes; offset < len(encodedCursor); {
		id, size := protowire.ConsumeBytes(encodedCursor[offset:])
		if size < 0 {
			break
		}
		lastOffset, lastID = offset, id
		offset += size
	}
	return lastOffset, lastID
}

// SplitCursorTerm reverses EncodeCursor. If payload has no valid term, it returns payload and 0.
func SplitCursorTerm(payload []byte) (encodedCursor []byte, term uint64) {
	lastOffset, lastID := findLastID(payload)
	idLength := len(lastID) - termSuffixBytes
	if idLength < 0 || lastID[idLength] != 0 {
		return payload, 0
	}
	_, size := protowire.ConsumeBytes(payload[lastOffset:])
	trailer := string(payload[lastOffset+size:])
	term, err := strconv.ParseUint(string(lastID[idLength+1:]), 16, 64)
	if size == protowire.SizeBytes(len(lastID)) || trailer != "" && trailer != incompatibilityMarker || err != nil {
		return payload, 0
	}
	return protowire.AppendBytes(slices.Clip(payload[:lastOffset]), lastID[:idLength]), term
}
