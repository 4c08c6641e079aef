package keyword

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/wire"
)

// Row is a version of a document.
type Row struct {
	ID     []byte
	Text   []byte
	Labels [][]byte
	// Properties is an encoded google.protobuf.Struct, for Query.Predicate.
	Properties []byte
	// The row is visible at the generations [Created, Deleted). A Deleted of 0 leaves it live.
	Created, Deleted uint64
}

// Index holds the rows of one shard. It is safe for concurrent use. The zero value is empty.
//
// A row that was deleted at or below the floor may be missing from a search at any generation. So the caller checks
// after a search that the floor has not passed the query's generation.
type Index struct {
	// segments is replaced under mutex, and its slice is immutable.
	segments atomic.Pointer[[]*segment]
	// format4Variants has a second row, split by Format4Rules, for each one that is visible before format5Generation and
	// has other terms under those. It is nil without any, and replaced under mutex.
	format4Variants atomic.Pointer[Index]

	mutex sync.Mutex
	// tail is the element of segments that gains rows, or nil.
	tail         *segment
	floor        uint64
	isCompacting bool
	// format5Generation is the first one that no search reads under Format4Rules.
	format5Generation uint64
	// purgedFloor is the floor at the last PurgeExpiredRows.
	purgedFloor uint64
	// Scratch memory.
	tokenizer tokenizer
	parser    predicate.Parser
	key       []byte
	encoded   []byte
	counts    []uint8
	counted   []uint32
}

func (x *Index) listSegments() []*segment {
	if segments := x.segments.Load(); segments != nil {
		return *segments
	}
	return nil
}

func (x *Index) buildKey(kind byte, name []byte) []byte {
	x.key = append(append(x.key[:0], kind), name...)
	return x.key
}

// SetFormat5Generation says that only the generations below generation are searched under Format4Rules. It must precede
// the insertion of their rows.
func (x *Index) SetFormat5Generation(generation uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.format5Generation = generation
}

// Insert adds a row. It retains no memory of added.
func (x *Index) Insert(added Row) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	hasVariant := max(added.Created, x.floor) < x.format5Generation && x.haveTermsChanged(added.Text)
	if hasVariant {
		x.format4Variants.CompareAndSwap(nil, &Index{tokenizer: tokenizer{rules: Format4Rules}})
		x.format4Variants.Load().Insert(added)
	}
	if x.tail == nil {
		x.tail = newSegment()
		x.segments.Store(new(append(slices.Clip(x.listSegments()), x.tail)))
	}
	tail := x.tail
	tail.mutex.Lock()
	x.appendRow(tail, added, hasVariant)
	tail.mutex.Unlock()
	if added.Deleted != 0 {
		tail.deletions = append(tail.deletions, added.Deleted)
	}
	if tail.isFull() {
		x.tail = nil
		x.startCompactionLocked()
	}
}

// haveTermsChanged reports whether Format4Rules split text differently.
func (x *Index) haveTermsChanged(text []byte) bool {
	var current, previous []byte
	// An ASCII text gets here only from its first long term on, and has changed anyway.
	wordCount := x.tokenizer.visitTerms(text, func(term []byte) {
		if x.tokenizer.dependsOnRules {
			current = wire.AppendSized(current, term)
		}
	})
	if !x.tokenizer.dependsOnRules {
		return false
	}
	previousWordCount := (&tokenizer{rules: Format4Rules}).visitTerms(text, func(term []byte) { previous = wire.AppendSized(previous, term) })
	return wordCount != previousWordCount || !bytes.Equal(current, previous)
}

func (x *Index) appendRow(tail *segment, added Row, hasVariant bool) {
	countKey := func(kind byte, name []byte) {
		index := tail.obtainList(x.buildKey(kind, name))
		if len(x.counts) < len(tail.lists) {
			x.counts = append(x.counts, 0)
		}
		if x.counts[index] == 0 {
			x.counted = append(x.counted, index)
		}
		x.counts[index] = min(x.counts[index], maxOccurrenceCount-1) + 1
	}
	wordCount := x.tokenizer.visitTerms(added.Text, func(term []byte) { countKey(termKind, term) })
	length := encodeLength(wordCount)
	countKey(idKind, added.ID)
	x.encoded = appendTextSummary(wire.AppendSized(x.encoded[:0], added.ID), textSummary{wordCount, hasVariant})
	x.encoded = wire.AppendSized(x.encoded, x.parser.ParseProperties(added.Properties))
	for _, label := range added.Labels {
		countKey(labelKind, label)
		x.encoded = wire.AppendSized(x.encoded, label)
	}
	for _, index := range x.counted {
		tail.appendPosting(&tail.lists[index], newPosting(len(tail.rows), x.counts[index], length))
		x.counts[index] = 0
	}
	x.counted = x.counted[:0]
	if added.Deleted == 0 {
		added.Deleted = notDeleted
	}
	tail.appendRow(x.encoded, length, added.Created, added.Deleted)
}

// Delete makes the live row of id, if there is one, invisible from generation on.
func (x *Index) Delete(id []byte, generation uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if variants := x.format4Variants.Load(); variants != nil {
		variants.Delete(id, generation)
	}
	key := x.buildKey(idKind, id)
	hash := hashKey(key)
	for _, s := range slices.Backward(x.listSegments()) {
		list := s.findList(key, hash)
		if list == nil {
			continue
		}
		for _, version := range slices.Backward(s.getPostings(list)) {
			if s.rows[version.getRow()].deleted.CompareAndSwap(notDeleted, generation) {
				s.deletions = append(s.deletions, generation)
				return
			}
		}
	}
}

// Collect raises the floor. Rows that are invisible at and above it are dropped in the background.
func (x *Index) Collect(floor uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.floor = max(x.floor, floor)
	if x.floor >= x.format5Generation {
		x.format4Variants.Store(nil)
	} else if variants := x.format4Variants.Load(); variants != nil {
		variants.Collect(floor)
	}
	for _, s := range x.listSegments() {
		// Imported deletions are not sorted, which only delays their count.
		for len(s.deletions) > 0 && s.deletions[0] <= x.floor {
			s.deletions = s.deletions[1:]
			s.expiredCount++
		}
	}
	if x.tail != nil && x.tail.isMostlyExpired() {
		x.tail = nil
	}
	x.startCompactionLocked()
}

// CountBytes returns about the memory of the index.
func (x *Index) CountBytes() (byteCount int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if variants := x.format4Variants.Load(); variants != nil {
		byteCount = variants.CountBytes()
	}
	for _, s := range x.listSegments() {
		byteCount += s.countBytes()
	}
	return byteCount
}
