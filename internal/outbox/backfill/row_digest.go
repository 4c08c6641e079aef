package backfill

import (
	"cmp"
	"hash/maphash"
	"slices"
)

// rowDigest identifies a key and a subkey among the results of one rowHasher.
type rowDigest [2]uint64

type rowHasher [2]maphash.Seed

func newRowHasher() rowHasher { return rowHasher{maphash.MakeSeed(), maphash.MakeSeed()} }

func (h rowHasher) computeDigest(key, subkey []byte) (digest rowDigest) {
	for index, seed := range h {
		digest[index] = maphash.Comparable(seed, [2]uint64{maphash.Bytes(seed, key), maphash.Bytes(seed, subkey)})
	}
	return digest
}

func compareDigests(a, b rowDigest) int {
	return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1]))
}

// stagedRows has the rows of one shard whose mutations are staged, so that a repeated scan continues the work. A
// checkpoint has no order of keys to resume in, and each pause of a backfill ends its transfer.
type stagedRows struct {
	hasher rowHasher
	// digests has those of earlier scans, sorted, up to earlierCount, and those of committed chunks up to committedCount.
	digests                      []rowDigest
	earlierCount, committedCount int
}

// beginScan forgets the rows that commitRows has not followed.
func (s *stagedRows) beginScan() {
	s.digests = s.digests[:s.committedCount]
	s.earlierCount = s.committedCount
	slices.SortFunc(s.digests, compareDigests)
}

// addRow reports whether the row is new, and not one that an earlier scan has committed.
func (s *stagedRows) addRow(key, subkey []byte) (isNew bool) {
	digest := s.hasher.computeDigest(key, subkey)
	if _, isStaged := slices.BinarySearchFunc(s.digests[:s.earlierCount], digest, compareDigests); isStaged {
		return false
	}
	s.digests = append(s.digests, digest)
	return true
}

func (s *stagedRows) commitRows() { s.committedCount = len(s.digests) }
