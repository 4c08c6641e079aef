package document

import (
	"fmt"
	"slices"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/store/mvcc"
	"github.com/bilmora/genpin/internal/vector"
)

// ErrInvalidQuery is wrapped by the errors that name a bad field of a SearchQuery.
var ErrInvalidQuery = vector.ErrInvalidArgument

// maxReservedValueBytes bounds the size of a value that is assumed for the other hits of a result.
const maxReservedValueBytes = 2048

// Result is the answer to one SearchQuery.
type Result struct {
	// Hits is ordered by descending score, then ascending id. Values have no vector.
	Hits []*genpinv1.SearchHit
	// Err is mvcc.ErrBelowFloor or mvcc.ErrClosed, wraps ErrInvalidQuery, or comes from the inner engine.
	Err error
	// Release, if set, lets a later search reuse the memory of Hits. It may be called once.
	Release func()
}

// resultBuffer is the memory of one Result.
type resultBuffer struct {
	found    vector.HitBuffer
	messages []genpinv1.SearchHit
	hits     []*genpinv1.SearchHit
	release  func()
}

var resultBuffers sync.Pool

func obtainResultBuffer() *resultBuffer {
	buffer, isReused := resultBuffers.Get().(*resultBuffer)
	if !isReused {
		buffer = new(resultBuffer)
		buffer.release = func() { resultBuffers.Put(buffer) }
	}
	return buffer
}

// Search returns one result per query. Every generation must be completely
// applied. Any number of goroutines may call it; their queries share passes over the vectors.
func (s *Store) Search(queries []*genpinv1.SearchQuery) []Result {
	results := make([]Result, len(queries))
	accepted, resultIndexes := make([]vector.Query, 0, len(queries)), make([]int, 0, len(queries))
	buffers := make([]*resultBuffer, len(queries))
	hasSchema := s.index.Load() != nil
	for i, query := range queries {
		// Without a schema there is no document.
		if results[i].Err = s.checkQuery(query); results[i].Err != nil || !hasSchema {
			continue
		}
		buffers[i] = obtainResultBuffer()
		results[i].Release = buffers[i].release
		converted := vector.Query{Generation: query.Generation, Vector: query.Vector, K: int(query.K), IncludesPayloads: query.IncludeValues, Buffer: &buffers[i].found}
		for _, set := range query.Filters {
			converted.Filters = append(converted.Filters, set.GetLabels())
		}
		accepted, resultIndexes = append(accepted, converted), append(resultIndexes, i)
	}
	for i, found := range s.scheduler.search(accepted) {
		result := &results[resultIndexes[i]]
		if result.Err = translateError(found.Err); result.Err == nil {
			result.Hits, result.Err = s.convertHits(queries[resultIndexes[i]], found.Hits, buffers[resultIndexes[i]])
		}
	}
	return results
}

func (s *Store) checkQuery(query *genpinv1.SearchQuery) error {
	switch {
	case s.isClosed.Load():
		return mvcc.ErrClosed
	case query.GetK() < 1 || query.GetK() > limits.MaxK:
		return fmt.Errorf("%w: k is %d, expected 1 to %d", ErrInvalidQuery, query.GetK(), limits.MaxK)
	case query.Generation < s.floor.Load():
		return mvcc.ErrBelowFloor
	}
	return nil
}

func (s *Store) convertHits(query *genpinv1.SearchQuery, found []vector.Hit, buffer *resultBuffer) ([]*genpinv1.SearchHit, error) {
	buffer.messages, buffer.hits = slices.Grow(buffer.messages[:0], len(found)), slices.Grow(buffer.hits[:0], len(found))
	messages, hits := buffer.messages[:len(found)], buffer.hits[:len(found)]
	for i, hit := range found {
		hits[i] = &messages[i]
		*hits[i] = genpinv1.SearchHit{Id: hit.ID, Score: hit.Score, WrittenGeneration: hit.Created}
		if len(hit.Payload) > 0 {
			hits[i].Value = hit.Payload
		}
	}
	if !query.IncludeValues || !s.keepsBodiesInEngine {
		return hits, nil
	}
	// The values of several hits share a buffer. A full buffer is replaced, not copied.
	var spare []byte
	for i, hit := range hits {
		innerValue, versionGeneration, err := s.Engine.Get(hit.Id, nil, query.Generation, spare)
		if err != nil {
			return nil, err
		}
		if versionGeneration != hit.WrittenGeneration {
			return nil, fmt.Errorf("document: at generation %d the index has version %d and the engine version %d", query.Generation, hit.WrittenGeneration, versionGeneration)
		}
		size := len(innerValue)
		_, hit.Value = splitInnerValue(innerValue[:size:size])
		if spare = innerValue[size:]; cap(spare) < size {
			spare = make([]byte, 0, (len(hits)-1-i)*min(size, maxReservedValueBytes))
		}
	}
	return hits, nil
}
