// Package token encodes session, lease and page tokens.
//
// A token is base64url of: kind (1 byte), cluster hash (8), generation (8), payload, CRC-32C (4).
// It is no credential. The checksum detects damage; servers check the generation themselves.
package token

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cespare/xxhash/v2"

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
	checksumBytes = 4
)

var (
	encoding      = base64.RawURLEncoding.Strict()
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// Codec encodes and decodes the tokens of one cluster.
type Codec struct{ clusterHash uint64 }

// NewCodec returns the codec for clusterID.
func NewCodec(clusterID string) Codec { return Codec{xxhash.Sum64String(clusterID)} }

// Encode returns a token for generation. Only page tokens have a payload.
func (c Codec) Encode(kind Kind, generation uint64, payload []byte) string {
	return string(c.Append(nil, kind, generation, payload))
}

// Append appends the token that Encode returns. It uses the spare capacity of destination as scratch memory.
func (c Codec) Append(destination []byte, kind Kind, generation uint64, payload []byte) []byte {
	dataBytes := headerBytes + len(payload) + checksumBytes
	end := len(destination) + encoding.EncodedLen(dataBytes)
	destination = slices.Grow(destination, end+dataBytes-len(destination))
	data := append(destination[end:end], byte(kind))
	data = binary.BigEndian.AppendUint64(data, c.clusterHash)
	data = binary.BigEndian.AppendUint64(data, generation)
	data = append(data, payload...)
	data = binary.BigEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
	return encoding.AppendEncode(destination, data)
}

// Decode returns the generation and payload of text, or an error that names field.
func (c Codec) Decode(kind Kind, field, text string) (generation uint64, payload []byte, err error) {
	data, err := encoding.DecodeString(text)
	end := len(data) - checksumBytes
	if err != nil || end < headerBytes || binary.BigEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], checksumTable) {
		return 0, nil, apierror.NewInvalidField(field, text, "the token is malformed")
	}
	if binary.BigEndian.Uint64(data[1:]) != c.clusterHash {
		return 0, nil, apierror.NewInvalidField(field, text, "the token belongs to another cluster")
	}
	if Kind(data[0]) != kind {
		return 0, nil, apierror.NewInvalidField(field, text, "expected a %s token, got a %s token", kind, Kind(data[0]))
	}
	generation = binary.BigEndian.Uint64(data[9:])
	if generation == 0 {
		return 0, nil, apierror.NewInvalidField(field, text, "the token names generation 0, which does not exist")
	}
	return generation, data[headerBytes:end], nil
}
