package keyword

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/hashindex"
)

const (
	maxSegmentRows = 1 << 16
	// maxSegmentBytes keeps offsets within 32 bits, and bounds the work of one compaction.
	maxSegmentBytes = 256 << 20
	// A list of denseListLength postings also gets a denseList.
	denseListLength = 2048
	maxRepeatCount  = 2048
	// boundCount is the number of counts for which a list knows its shortest document.
	boundCount = 6

	notDeleted = math.MaxUint64
)

// The kinds of keys in a segment's dictionary. Each is the key's first byte.
const (
	termKind  = 't'
	labelKind = 'l'
	idKind    = 'i'
)

var keySeed = maphash.MakeSeed()

// posting has, from its highest bit, 16 bits of a row, 8 of the count of a term in it and 8 of its length.
type posting uint32

func newPosting(row int, count uint8, length lengthCode) posting {
	return posting(row)<<16 | posting(count)<<8 | posting(length)
}

func (p posting) getRow() uint16        { return uint16(p >> 16) }
func (p posting) getCount() uint8       { return uint8(p >> 8) }
func (p posting) getLength() lengthCode { return lengthCode(p) }

// getShareIndex returns the count and the length.
func (p posting) getShareIndex() uint16 { return uint16(p) }

// postingList locates the postings of one key. It has no pointer, so the garbage collector does not scan the lists.
type postingList struct {
	keyOffset uint32
	start     uint32
	length    uint32
	capacity  uint32
	// denseNumber is 0, or 1 more than an index of segment.denseLists.
	denseNumber uint32
	keyBytes    uint16
	// shortestLengths[i] is the complement of the least length with a count of i+1, or 0 if there is none. The last
	// one stands for all higher counts, up to maxCount.
	shortestLengths [boundCount]lengthCode
	maxCount        uint8
}

// rowBitmap is a set of the rows of a segment.
type rowBitmap [maxSegmentRows / 64]uint64

func (b *rowBitmap) addRow(row uint16) { b[row/64] |= 1 << (row % 64) }

// getBit returns 1 for a member, and otherwise 0.
func (b *rowBitmap) getBit(row uint16) uint32 { return uint32(b[row/64] >> (row % 64) & 1) }

// denseList repeats a long list in forms that spare a search from reading it.
type denseList struct {
	// repeats has the postings with a count above 1. They are few, but would double the bound of the others.
	repeats []posting
	// rows has a bit for each row, and counts a byte.
	rows   *rowBitmap
	counts *[maxSegmentRows]uint8
}

func (d *denseList) addPosting(added posting) {
	d.rows.addRow(added.getRow())
	d.counts[added.getRow()] = added.getCount()
	if added.getCount() > 1 && len(d.repeats) < maxRepeatCount {
		d.repeats = append(d.repeats, added)
	}
}

// hasAllRepeats is false if repeats is incomplete, because they are too many to be of use.
func (d *denseList) hasAllRepeats() bool { return len(d.repeats) < maxRepeatCount }

type row struct {
	created uint64
	deleted atomic.Uint64
	// The row's bytes in segment.blob are its id, a textSummary, its parsed properties and its labels. All but the summary
	// follow their sizes.
	offset, size uint32
}

func (r *row) isVisible(generation uint64) bool {
	return r.created <= generation && generation < r.deleted.Load()
}

// rowTable is the rows of a segment. Its slices only grow, so a copy stays valid without the segment's mutex. It may miss
// the deletions that follow the copy.
type rowTable struct {
	rows      []row
	lengths   []lengthCode
	maxLength lengthCode
	blob      []byte
}

// segment is up to maxSegmentRows rows with their postings. Only the last of an Index gains rows.
type segment struct {
	// mutex is held while a row is added. A search holds it only to copy what it needs, never while it scans.
	mutex sync.RWMutex
	// dictionary maps the hash of a key to an index of lists. After a collision a key has the next free hash.
	dictionary hashindex.Table[uint32]
	lists      []postingList
	postings   []posting
	denseLists []*denseList
	rowTable

	// isPacked is set from the start for a result of compaction, which never gains a row.
	isPacked bool

	// Index.mutex guards the remaining fields.
	// packedFloor is the floor at which the segment was packed.
	packedFloor uint64
	// deletions has the generations at which the rows were deleted that expiredCount does not count yet.
	deletions    []uint64
	expiredCount int
}

func newSegment() *segment { return &segment{dictionary: hashindex.New[uint32]()} }

func (s *segment) countBytes() int {
	const dictionaryBytesPerList = 48
	listBytes := cap(s.lists)*int(unsafe.Sizeof(postingList{})) + len(s.lists)*dictionaryBytesPerList
	rowBytes := cap(s.rows)*int(unsafe.Sizeof(row{})) + cap(s.lengths) + cap(s.blob)
	return listBytes + rowBytes + 4*cap(s.postings) + (maxSegmentRows*9/8+4*maxRepeatCount)*len(s.denseLists)
}

func (s *segment) isFull() bool {
	return len(s.rows) == maxSegmentRows || s.countBytes() >= maxSegmentBytes
}

func (s *segment) getKey(list *postingList) []byte {
	return s.blob[list.keyOffset:][:list.keyBytes]
}

func (s *segment) getPostings(list *postingList) []posting {
	return s.postings[list.start:][:list.length]
}

func hashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

// probeDictionary returns the index of the list of key, or else the first free hash from hash on.
func (s *segment) probeDictionary(key []byte, hash uint64) (index uint32, freeHash uint64, exists bool) {
	for ; ; hash++ {
		index, exists := s.dictionary.Get(hash)
		if !exists || bytes.Equal(s.getKey(&s.lists[index]), key) {
			return index, hash, exists
		}
	}
}

// findList returns the list of key, whose hashKey is hash, or nil.
func (s *segment) findList(key []byte, hash uint64) *postingList {
	if index, _, exists := s.probeDictionary(key, hash); exists {
		return &s.lists[index]
	}
	return nil
}

// prefetchLists overlaps the three dependent cache misses of each call of findList for keys.
func (s *segment) prefetchLists(keys []dictionaryKey) {
	for _, key := range keys {
		s.dictionary.Prefetch(key.hash)
	}
	for _, key := range keys {
		if index, exists := s.dictionary.Get(key.hash); exists {
			arena.PrefetchValue(&s.lists[index])
		}
	}
	for _, key := range keys {
		if index, exists := s.dictionary.Get(key.hash); exists {
			list := &s.lists[index]
			arena.Prefetch(s.getKey(list))
			arena.PrefetchValue(&s.postings[list.start])
		}
	}
}

// obtainList returns the index of the list of key, and adds that if it is missing.
func (s *segment) obtainList(key []byte) uint32 {
	index, freeHash, exists := s.probeDictionary(key, hashKey(key))
	if !exists {
		index = uint32(len(s.lists))
		s.dictionary.Put(freeHash, index)
		s.lists = append(s.lists, postingList{keyOffset: uint32(len(s.blob)), keyBytes: uint16(len(key))})
		s.blob = append(s.blob, key...)
	}
	return index
}

// appendPosting requires that added has a higher row than the list's others.
func (s *segment) appendPosting(list *postingList, added posting) {
	if list.length == list.capacity {
		moved := s.getPostings(list)
		list.start = uint32(len(s.postings))
		list.capacity = max(2*list.capacity, 1)
		s.postings = append(s.postings, make([]posting, list.capacity)...)
		copy(s.postings[list.start:], moved)
	}
	s.postings[list.start+list.length] = added
	list.length++
	shortest := &list.shortestLengths[min(added.getCount(), boundCount)-1]
	*shortest = max(*shortest, ^min(added.getLength(), math.MaxUint8-1))
	list.maxCount = max(list.maxCount, added.getCount())
	if list.length == denseListLength {
		dense := &denseList{rows: new(rowBitmap), counts: new([maxSegmentRows]uint8)}
		for _, earlier := range s.getPostings(list) {
			dense.addPosting(earlier)
		}
		s.denseLists = append(s.denseLists, dense)
		list.denseNumber = uint32(len(s.denseLists))
	} else if list.denseNumber != 0 {
		s.getDenseList(list).addPosting(added)
	}
}

// getDenseList returns nil for a short list.
func (s *segment) getDenseList(list *postingList) *denseList {
	if list.denseNumber == 0 {
		return nil
	}
	return s.denseLists[list.denseNumber-1]
}

// appendRow adds a row without its postings.
func (s *segment) appendRow(encoded []byte, length lengthCode, created, deleted uint64) {
	s.rows = append(s.rows, row{created: created, offset: uint32(len(s.blob)), size: uint32(len(encoded))})
	s.rows[len(s.rows)-1].deleted.Store(deleted)
	s.lengths = append(s.lengths, length)
	s.maxLength = max(s.maxLength, length)
	s.blob = append(s.blob, encoded...)
}

func (t *rowTable) getRowBytes(index int) []byte {
	return t.blob[t.rows[index].offset:][:t.rows[index].size]
}

// textSummary is what a row knows of its text beyond the postings.
type textSummary struct {
	wordCount int
	// hasVariant is set if a row of Index.format4Variants stands for this one under Format4Rules.
	hasVariant bool
}

func appendTextSummary(destination []byte, summary textSummary) []byte {
	packed := uint64(summary.wordCount) << 1
	if summary.hasVariant {
		packed |= 1
	}
	return binary.AppendUvarint(destination, packed)
}

// cutTextSummary reverses appendTextSummary.
func cutTextSummary(encoded []byte) (_ textSummary, rest []byte) {
	packed, size := binary.Uvarint(encoded)
	return textSummary{wordCount: int(packed >> 1), hasVariant: packed&1 != 0}, encoded[size:]
}
