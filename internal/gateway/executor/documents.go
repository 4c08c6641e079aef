package executor

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wire"
)

// Bodies come with the candidates, which multiplies their traffic by the number of shards, only if that
// is likely to save the read a round trip: the search is its last step, and this share of recent searches
// has missed the cache. Between machines, the few reads that have waited for a whole walk first are the
// slowest ones, so for them the lower share applies. See journal/gateway-documents.md.
const (
	includeBodiesMissRatio       = 0.5
	remoteIncludeBodiesMissRatio = 0.01
	// With more shards, the bodies that are discarded load the network more than a round trip is worth. See journal/scaling.md.
	maxRemoteIncludeBodiesShards = 2
)

// hit is one document of the answer.
type hit struct {
	// id and stored, the StoredDocument if the search included it, alias Read.searchResults.
	id, stored []byte
	score      float32
	generation uint64
	// body is the encoded Document without its score. It is immutable and shared with the cache.
	body []byte
}

func (e *Executor) shouldIncludeBodies(read *Read) bool {
	if e.isRemote() && len(e.shardsByStore[documentStore]) > maxRemoteIncludeBodiesShards {
		return false
	}
	if len(read.collectors) > 0 && e.isRemote() {
		return e.documents.missRatio > remoteIncludeBodiesMissRatio
	}
	return (len(read.collectors) > 0 || !read.hasWalk) && e.documents.missRatio > includeBodiesMissRatio
}

// startSearch sends the same SearchQuery to every document shard.
func (e *Executor) startSearch(read *Read) {
	query := &read.documentQuery
	search := wire.AppendVarint(wire.Recycle(e.search, maxBatchBytes), 1, read.Generation)
	search = wire.AppendHeader(search, 2, 4*len(query.Vector))
	for _, component := range query.Vector {
		search = binary.LittleEndian.AppendUint32(search, math.Float32bits(component))
	}
	search = wire.AppendVarint(search, 3, uint64(query.K))
	collectors := read.collectors
	for _, filter := range query.Filters {
		var start int
		search, start = wire.BeginField(search, 4)
		for _, value := range filter.Values {
			search = appendLabel(search, filter.Name, value)
		}
		if filter.FromWalk != nil {
			for value := range collectors[0].Values {
				search = appendLabel(search, filter.Name, value)
			}
			collectors = collectors[1:]
		}
		search = wire.EndField(search, start)
	}
	if e.shouldIncludeBodies(read) {
		search = wire.AppendVarint(search, 5, 1)
	}
	e.search, read.searchResults, read.searchEnds = search, read.searchResults[:0], read.searchEnds[:0]
	for _, s := range e.shardsByStore[documentStore] {
		b := e.addQuery(s, searches, read, searchQuery, 0)
		b.message = wire.AppendBytes(b.message, wire.StoreRequestSearches, search)
	}
}

func appendLabel(destination []byte, name, value string) []byte {
	destination = wire.AppendHeader(destination, 1, len(name)+1+len(value))
	return append(append(append(destination, name...), '='), value...)
}

func (e *Executor) addSearchResult(read *Read, result []byte) *apierror.Error {
	read.searchResults = append(read.searchResults, result...)
	read.searchEnds = append(read.searchEnds, len(read.searchResults))
	if read.pendingCounts[searchQuery] > 0 {
		return nil
	}
	return e.mergeHits(read)
}

// mergeHits takes the best k hits of the shards' sorted results.
func (e *Executor) mergeHits(read *Read) *apierror.Error {
	readers, start := e.hitReaders[:0], 0
	for _, end := range read.searchEnds {
		reader := wire.HitReader{Rest: read.searchResults[start:end]}
		if start = end; reader.Next() {
			readers = append(readers, reader)
		} else if reader.IsMalformed {
			return errProtocol
		}
	}
	e.hitReaders = readers
	for len(readers) > 0 && len(read.hits) < int(read.documentQuery.K) {
		best := &readers[0]
		for i := 1; i < len(readers); i++ {
			if other := &readers[i]; other.Score > best.Score || other.Score == best.Score && bytes.Compare(other.ID, best.ID) < 0 {
				best = other
			}
		}
		read.hits = append(read.hits, hit{id: best.ID, stored: best.Value, score: best.Score, generation: best.Generation})
		if !best.Next() {
			if best.IsMalformed {
				return errProtocol
			}
			*best, readers = readers[len(readers)-1], readers[:len(readers)-1]
		}
	}
	e.findBodies(read)
	return nil
}

// findBodies takes each hit's body from the cache or the search result, or else requests it.
func (e *Executor) findBodies(read *Read) {
	e.documents.getBodies(read.hits)
	missCount := 0
	for i := range read.hits {
		h := &read.hits[i]
		if h.body == nil {
			missCount++
			if len(h.stored) > 0 {
				h.body = e.documents.addBody(h.id, h.generation, h.stored)
			} else {
				e.addLookup(documentStore, read, bodyQuery, i, &wire.Lookup{Key: h.id, Subkeys: wire.EmptySubkey})
			}
		}
		read.acceptBody(h)
	}
	e.documents.observeSearch(missCount > 0)
	e.metrics.cacheHits.Add(float64(len(read.hits) - missCount))
	e.metrics.cacheMisses.Add(float64(missCount))
}

func (e *Executor) addBody(read *Read, index int, result *wire.LookupResult) *apierror.Error {
	h := &read.hits[index]
	if len(result.Rows) != 1 || result.Rows[0].Generation != h.generation {
		return errProtocol
	}
	// Another read of the same round may have added it.
	if e.documents.getBodies(read.hits[index : index+1]); h.body == nil {
		h.body = e.documents.addBody(h.id, h.generation, result.Rows[0].Value)
	}
	read.acceptBody(h)
	return checkResponseSize(read.documentBytes)
}

func (r *Read) acceptBody(h *hit) {
	if r.documentQuery.OmitText {
		h.body, _ = wire.SplitDocument(h.body)
	}
	r.documentBytes += len(h.body)
}
