// Package token encodes session, lease and page tokens.
//
// A token is base64url of: kind (1 byte), cluster hash (8), generation (8), history id (8), lagging sources (if any), payload, CRC-32C (4).
// It is no credential. The checksum detects damage; servers check the generation and the history themselves.
//
// The first release wrote no history id, and in its histories neither did 1f8b8a7 for a page token. The ids of those
// histories are odd, and NewHistoryID returns even ones.
package token

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bilmora/genpin/internal/apierror"
)

// Kind distinguishes the tokens, so that one cannot be passed as another.
type Kind byte

// The kinds of token.
const (
	Session Kind = iota + 1
	Lease
	Page
)

// pageWithHistory is the encoded kind of a page token that has a history id.
const pageWithHistory Kind = 4

// hasLaggingSources is a flag of the encoded kind: Content.LaggingSources and its length precede the payload.
const hasLaggingSources = 0x80

func (k Kind) String() string {
	switch k {
	case Session:
		return "session"
	case Lease:
		return "lease"
	case Page:
		return "page"
	}
	return "unknown"
}

const (
	headerBytes   = 17
	historyBytes  = 8
	checksumBytes = 4
)

var (
	encoding      = base64.RawURLEncoding.Strict()
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// NewHistoryID returns the id of a new history.
func NewHistoryID() uint64 { return max(rand.Uint64()&^1, 2) }

// IsFirstReleaseHistory reports whether the first release has begun a history. Only such a one has tokens without a history id.
func IsFirstReleaseHistory(historyID uint64) bool { return historyID&1 == 1 }

// Content is what a token holds.
type Content struct {
	// HistoryID is 0 in a decoded token that has none.
	HistoryID  uint64
	Generation uint64
	// Payload is the cursor of a page token. That of a lease token of release 1f8b8a7 means nothing.
	Payload []byte
	// LaggingSources is an encoded SourceList: the streams whose data a read with this lease or page token must not use.
	LaggingSources []byte
}

// SessionSeparator joins session tokens. The result requires the generations of all of them.
const SessionSeparator = "."

// Codec encodes and decodes the tokens of one cluster.
type Codec struct{ clusterHash uint64 }

// NewCodec returns the codec for clusterID.
func NewCodec(clusterID string) Codec { return Codec{xxhash.Sum64String(clusterID)} }

// Encode returns a token.
func (c Codec) Encode(kind Kind, content Content) string {
	return string(c.Append(nil, kind, content))
}

// Append appends the token that Encode returns. It uses the spare capacity of destination as scratch memory.
func (c Codec) Append(destination []byte, kind Kind, content Content) []byte {
	dataBytes := headerBytes + len(content.Payload) + checksumBytes
	hasHistory := content.HistoryID != 0
	if hasHistory {
		dataBytes += historyBytes
		if kind == Page {
			kind = pageWithHistory
		}
	}
	if len(content.LaggingSources) > 0 {
		dataBytes += protowire.SizeBytes(len(content.LaggingSources))
		kind |= hasLaggingSources
	}
	end := len(destination) + encoding.EncodedLen(dataBytes)
	destination = slices.Grow(destination, end+dataBytes-len(destination))
	data := append(destination[end:end], byte(kind))
	data = binary.BigEndian.AppendUint64(data, c.clusterHash)
	data = binary.BigEndian.AppendUint64(data, content.Generation)
	if hasHistory {
		data = binary.BigEndian.AppendUint64(data, content.HistoryID)
	}
	if len(content.LaggingSources) > 0 {
		data = protowire.AppendBytes(data, content.LaggingSources)
	}
	data = append(data, content.Payload...)
	data = binary.BigEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
	return encoding.AppendEncode(destination, data)
}

// Decode returns the content of text, or an error that names field.
func (c Codec) Decode(kind Kind, field, text string) (Content, error) {
	data, err := encoding.DecodeString(text)
	end := len(data) - checksumBytes
	if err != nil || end < headerBytes || binary.BigEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], checksumTable) {
		return Content{}, apierror.NewInvalidField(field, text, "the token is malformed")
	}
	if binary.BigEndian.Uint64(data[1:]) != c.clusterHash {
		return Content{}, apierror.NewInvalidField(field, text, "the token belongs to another cluster")
	}
	content := Content{Generation: binary.BigEndian.Uint64(data[9:]), Payload: data[headerBytes:end]}
	foundKind := Kind(data[0] &^ hasLaggingSources)
	if foundKind != Page && len(content.Payload) >= historyBytes {
		content.HistoryID, content.Payload = binary.BigEndian.Uint64(content.Payload), content.Payload[historyBytes:]
	}
	if data[0]&hasLaggingSources != 0 {
		var size int
		if content.LaggingSources, size = protowire.ConsumeBytes(content.Payload); size < 0 {
			return Content{}, apierror.NewInvalidField(field, text, "the token is malformed")
		}
		content.Payload = content.Payload[size:]
	}
	if foundKind == pageWithHistory {
		foundKind = Page
	}
	if foundKind != kind {
		return Content{}, apierror.NewInvalidField(field, text, "expected a %s token, got a %s token", kind, foundKind)
	}
	if content.Generation == 0 {
		return Content{}, apierror.NewInvalidField(field, text, "the token names generation 0, which does not exist")
	}
	return content, nil
}
