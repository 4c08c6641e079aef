package storewire

import (
	"bytes"
	"strconv"
)

// ErasureSubkey makes a delete an erasure of its key (package erasure). No row of any store has this subkey, because no
// UTF-8 text has the byte.
const ErasureSubkey = "\xfe"

// IsErasure reports whether subkey is that of an erasure.
func IsErasure(subkey []byte) bool { return string(subkey) == ErasureSubkey }

// exclusionKeyPrefix begins the key of the exclusions of a backfill (package erasure). No id does, because no UTF-8 text
// has these bytes. To a document backend, the exclusions are the documents of an owner.
const exclusionKeyPrefix = "\xff\xfe"

// GetExclusionKey returns the key of the exclusions of the backfill that began at backfillGeneration.
func GetExclusionKey(backfillGeneration uint64) []byte {
	return strconv.AppendUint([]byte(exclusionKeyPrefix), backfillGeneration, 10)
}

// GetExclusionSubkey returns the subkey of the exclusion of the erased key that has digest.
func GetExclusionSubkey(digest []byte) []byte { return append([]byte{documentSubkeyPrefix}, digest...) }

// IsExclusionKey reports whether key, of any store, holds the exclusions of a backfill.
func IsExclusionKey(key []byte) bool { return bytes.HasPrefix(key, []byte(exclusionKeyPrefix)) }
