package mvcc

import (
	"bytes"
	"cmp"
)

// A position is a (subkey, generation) pair. Both engines order the versions of
// a key by ascending subkey and then by descending generation, so the first
// version at or after (subkey, G) is the one visible at G, and (subkey, 0) is
// after every version of subkey.

func comparePositions(subkey []byte, generation uint64, otherSubkey []byte, otherGeneration uint64) int {
	if order := bytes.Compare(subkey, otherSubkey); order != 0 {
		return order
	}
	return cmp.Compare(otherGeneration, generation)
}

// getStart returns the position at which a scan at generation starts.
func (o *ScanOptions) getStart(generation uint64) ([]byte, uint64) {
	if o.HasAfter && bytes.Compare(o.After, o.Prefix) >= 0 {
		return o.After, 0
	}
	if o.IncludesEmptySubkey && len(o.Prefix) == 0 {
		return nil, 0
	}
	return o.Prefix, generation
}
