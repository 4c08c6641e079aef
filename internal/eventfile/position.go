package eventfile

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// A position has three big-endian numbers: the count of the records so far, their hash, and the hash of the first
// record. The first release wrote only the first two.
const (
	countEndOffset = 8
	hashEndOffset  = 16
	positionSize   = 24
)

// positionTracker computes the positions of the records of one input.
type positionTracker struct {
	digest      xxhash.Digest
	recordCount uint64
	firstHash   uint64
}

// addRecord returns the position after line.
func (t *positionTracker) addRecord(line []byte) []byte {
	if t.recordCount == 0 {
		t.digest.Reset()
		t.firstHash = xxhash.Sum64(line)
	}
	t.recordCount++
	_, _ = t.digest.Write(line)
	position := t.digest.Sum(binary.BigEndian.AppendUint64(make([]byte, 0, positionSize), t.recordCount))
	return binary.BigEndian.AppendUint64(position, t.firstHash)
}

func isSamePosition(position, saved []byte) bool {
	return len(saved) >= hashEndOffset && bytes.HasPrefix(position, saved)
}

// mayPrecede reports whether further records can lead from position to saved.
func mayPrecede(position, saved []byte) bool {
	return len(saved) >= hashEndOffset && bytes.Compare(position[:countEndOffset], saved[:countEndOffset]) < 0 &&
		bytes.HasPrefix(position[hashEndOffset:], saved[hashEndOffset:])
}
