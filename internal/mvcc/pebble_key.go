package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble keys sort bytewise and are of three kinds:
//
//	version:   'v', key length (2 bytes), key, escaped subkey, ^generation (8 bytes)
//	garbage:   'g', generation (8 bytes), the version key that it superseded
//	tombstone: 't', generation (8 bytes), the tombstone's version key
//
// A version's value is its flags followed by the value. A garbage or tombstone
// key's value is the size of the version that it names. Escaping writes a zero
// byte as 00 FF and ends the subkey with 00 01, which preserves the order.
const (
	kindVersion   = 'v'
	kindGarbage   = 'g'
	kindTombstone = 't'

	keyPrefixBytes  = 3
	generationBytes = 8
)

var (
	zeroByte         = []byte{0}
	escapedZeroByte  = []byte{0, 0xff}
	subkeyTerminator = []byte{0, 1}
)

// newPebbleComparer returns the bytewise order, with Bloom filters by key.
func newPebbleComparer() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Name = "genpin.mvcc"
	comparer.Split = getKeyPrefixLength
	return &comparer
}

// getKeyPrefixLength returns the length of the part before the subkey. Pebble
// also calls it for the truncated keys of its index blocks.
func getKeyPrefixLength(encoded []byte) int {
	if len(encoded) < keyPrefixBytes || encoded[0] != kindVersion {
		return len(encoded)
	}
	return min(len(encoded), keyPrefixBytes+int(binary.BigEndian.Uint16(encoded[1:])))
}

func appendVersionKey(buffer, key, subkey []byte, generation uint64) []byte {
	buffer = append(appendSubkeyPrefix(buffer, key, subkey), subkeyTerminator...)
	return binary.BigEndian.AppendUint64(buffer, ^generation)
}

// appendSubkeyPrefix appends the bytes that begin exactly the version keys of key whose subkey begins with prefix.
func appendSubkeyPrefix(buffer, key, prefix []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint16(append(buffer, kindVersion), uint16(len(key))), key...)
	return appendReplacing(buffer, prefix, zeroByte, escapedZeroByte)
}

// appendPrefixEnd appends the exclusive upper bound of the version keys of key whose subkey begins with prefix.
func appendPrefixEnd(buffer, key, prefix []byte) []byte {
	buffer = appendSubkeyPrefix(buffer, key, prefix)
	// kindVersion ends the loop at the latest.
	for buffer[len(buffer)-1] == 0xff {
		buffer = buffer[:len(buffer)-1]
	}
	buffer[len(buffer)-1]++
	return buffer
}

// appendWithGeneration appends the version key encoded with another generation.
func appendWithGeneration(buffer, encoded []byte, generation uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, trimGeneration(encoded)...), ^generation)
}

// appendSubkeyEnd appends a key above all versions of the subkey of the version
// key encoded, and below those of every later subkey.
func appendSubkeyEnd(buffer, encoded []byte) []byte {
	buffer = append(buffer, trimGeneration(encoded)...)
	buffer[len(buffer)-1]++
	return buffer
}

func trimGeneration(encoded []byte) []byte { return encoded[:len(encoded)-generationBytes] }

func decodeGeneration(encoded []byte) uint64 {
	return ^binary.BigEndian.Uint64(encoded[len(encoded)-generationBytes:])
}

// decodeVersionKey returns the key, which aliases encoded, and appends the subkey to buffer.
func decodeVersionKey(buffer, encoded []byte) (key, subkey []byte) {
	keyEnd := getKeyPrefixLength(encoded)
	escaped := encoded[keyEnd : len(encoded)-generationBytes-len(subkeyTerminator)]
	return encoded[keyPrefixBytes:keyEnd], appendReplacing(buffer, escaped, escapedZeroByte, zeroByte)
}

// appendReplacing is bytes.ReplaceAll into an existing buffer.
func appendReplacing(buffer, data, old, replacement []byte) []byte {
	for {
		before, after, found := bytes.Cut(data, old)
		if buffer = append(buffer, before...); !found {
			return buffer
		}
		buffer, data = append(buffer, replacement...), after
	}
}
