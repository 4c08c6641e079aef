package check

import (
	"hash/maphash"
	"sync"
	"unsafe"

	"github.com/bilmora/genpin/internal/bench/source"
)

// item is one row of an answer. The digest of a node or edge is its revision, or 0 if its content
// does not belong to that revision.
type item struct {
	key               source.Key
	writtenGeneration uint64
	digest            uint64
}

// observation is an answer reduced to about 1 KB, which waits until the model has reached its generation.
type observation struct {
	query      source.Query
	generation uint64
	// oldestGeneration is set if the stores were read at generations in [oldestGeneration, generation].
	oldestGeneration uint64
	isReadBack       bool
	hasNextPage      bool
	// items is lines, features, start, steps and documents, in that order. A step is an edge and its target.
	items                                    []item
	lines, features, start, steps, documents []item
	scores                                   []float32
	// modelMask is the set of the device models of the walk. It is 0 if uncertain writes leave it open, and
	// isModelMaskUnknown is then set. The comparison sets both.
	modelMask          uint64
	isModelMaskUnknown bool
}

// maxPooledItemCount keeps the memory of the rare large walks out of observationPool.
const maxPooledItemCount = 128

var observationPool = sync.Pool{New: func() any { return &observation{} }}

// releaseObservation lets a later answer reuse o, which may be nil.
func releaseObservation(o *observation) {
	if o != nil && cap(o.items) <= maxPooledItemCount {
		observationPool.Put(o)
	}
}

var hashSeed = maphash.MakeSeed()

// hashString uses Comparable because maphash.String, which hashes 128 bytes at a time, is several times slower.
func hashString(text string) uint64 { return maphash.Comparable(hashSeed, text) }

func hashBytes(data []byte) uint64 {
	return hashString(unsafe.String(unsafe.SliceData(data), len(data)))
}

func extendDigest(digest, hash uint64) uint64 { return digest*31 + hash }

// digestProperty is summed over the properties of a document, which have no order. Exchanging values changes the sum.
func digestProperty(nameHash, valueHash uint64) uint64 { return (nameHash | 1) * valueHash }

// digestDocument returns the digest of an answer's document that has the given text.
func digestDocument(document *source.Document, text string) (digest uint64) {
	for _, label := range document.Labels {
		digest = extendDigest(digest, hashString(label))
	}
	digest = extendDigest(digest, hashString(text))
	if document.Language != "" {
		digest += digestProperty(hashString(source.LanguageName), hashString(document.Language))
		digest += digestProperty(hashString(source.PublishedName), hashString(document.Published))
	}
	return digest
}

func findItem(items []item, key source.Key) (found item, exists bool) {
	for _, candidate := range items {
		if candidate.key == key {
			return candidate, true
		}
	}
	return item{}, false
}
