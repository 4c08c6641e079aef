package document

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"sync/atomic"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/vector"
)

// namedVector is the index of one named vector in one Store.
//
// Invariant: at each readable generation below endGeneration, the index has a visible row for exactly those shared
// documents whose text has the digest of their stored vector. The row has the document's labels and properties, and as
// its payload the generation that wrote the document. So the index is a function of the inner engine's rows, whatever
// the order in which a document and its vector arrived.
type namedVector struct {
	storeRows
	// subkey is that of the vector of a shared document.
	subkey []byte
	// endGeneration is noEnd unless the vector is dropped.
	endGeneration atomic.Uint64
	// rowCounts has the number of visible rows of the index.
	rowCounts countHistory
	// markCount is the number of stored vectors, of any owner, whose newest version is a mark.
	markCount atomic.Int64
	// liveRecords has the rows that are not deleted. It belongs to the writer.
	liveRecords map[idDigest]vector.RecordID
}

// idDigest stands for an id in a map that the garbage collector need not scan.
type idDigest [16]byte

func computeIDDigest(id []byte) idDigest {
	digest := sha256.Sum256(id)
	return idDigest(digest[:])
}

func newNamedVector(rows *storeRows, endGeneration uint64) *namedVector {
	named := &namedVector{
		storeRows:   *rows,
		subkey:      storewire.DocumentRow{VectorName: rows.space.name}.AppendSubkey(nil),
		liveRecords: map[idDigest]vector.RecordID{},
	}
	named.setEnd(endGeneration)
	return named
}

// setEnd takes the end_generation of the schema.
func (n *namedVector) setEnd(endGeneration uint64) {
	n.endGeneration.Store(cmp.Or(endGeneration, noEnd))
}

// findNamedVector returns nil unless subkey is that of a named vector which has an index.
func (s *Store) findNamedVector(subkey []byte) *namedVector {
	return (*s.namedVectors.Load())[string(storewire.GetVectorName(subkey))]
}

// findRows returns the index of the vector called name, and the number of valid shared documents that it lacks at
// generation. That is valid only if the floor has not passed generation after the call. rows is nil if name is empty
// and the schema has no default vector.
func (s *Store) findRows(name string, generation uint64) (rows *storeRows, missingCount int64, err error) {
	missingCount = s.documentCounts[documentWithoutVector].getCount(generation)
	if name == "" {
		return s.rows.Load(), missingCount, nil
	}
	named := (*s.namedVectors.Load())[name]
	if named == nil || generation >= named.endGeneration.Load() {
		return nil, 0, fmt.Errorf("%w: generation %d has no vector with vector_name %q", ErrInvalidQuery, generation, name)
	}
	missingCount += s.documentCounts[documentWithVector].getCount(generation) - named.rowCounts.getCount(generation)
	return &named.storeRows, missingCount, nil
}

// vectorMatcher holds the buffers with which the writer pairs a document and a stored vector.
type vectorMatcher struct {
	body, value []byte
	document    valueParser
	stored      genpinv1.StoredVector
}

// insertMatch adds a row to named from generation on, unless body, which documentGeneration wrote, or storedValue is a
// mark, or the vector was computed from another text. It returns noRecord then.
func (m *vectorMatcher) insertMatch(
	named *namedVector, id, body, storedValue []byte, documentGeneration, generation uint64,
) (vector.RecordID, error) {
	if storewire.IsMark(body) || storewire.IsMark(storedValue) {
		return noRecord, nil
	}
	m.stored.TextSha256 = m.stored.TextSha256[:0]
	m.stored.Vector = m.stored.Vector[:0]
	if err := cmp.Or(m.document.parse(body), m.stored.UnmarshalVT(storedValue)); err != nil {
		return noRecord, fmt.Errorf("document: vector %q: %w", named.space.name, err)
	}
	if digest := sha256.Sum256(m.document.text); !bytes.Equal(digest[:], m.stored.TextSha256) {
		return noRecord, nil
	}
	record, err := named.Insert(vector.Row{
		ID: id, Vector: m.stored.Vector, Labels: m.document.labels, Properties: m.document.properties,
		Payload: binary.AppendUvarint(nil, documentGeneration), Created: generation,
	})
	if err != nil {
		return noRecord, translateError(err)
	}
	return record, nil
}

// decodeNamedHits gives each hit the generation that wrote its document, and removes its payload.
func decodeNamedHits(hits []vector.Hit) {
	for index := range hits {
		hits[index].Created, _ = binary.Uvarint(hits[index].Payload)
		hits[index].Payload = nil
	}
}

// updateNamedRow restores the invariant of named for the document id, after generation has changed it or its vector.
func (s *Store) updateNamedRow(named *namedVector, id []byte, generation uint64) error {
	if generation >= named.endGeneration.Load() {
		return nil
	}
	key := computeIDDigest(id)
	if record, isLive := named.liveRecords[key]; isLive {
		named.Delete(record, generation)
		delete(named.liveRecords, key)
		named.rowCounts.addChange(generation, -1)
	}
	m := &s.matcher
	var vectorGeneration, documentGeneration uint64
	var err error
	m.value, vectorGeneration, err = s.Engine.Get(id, named.subkey, generation, m.value[:0])
	if err != nil || vectorGeneration == 0 {
		return err
	}
	m.body, documentGeneration, err = s.getBody(id, generation, m.body[:0])
	if err != nil || documentGeneration == 0 {
		return err
	}
	record, err := m.insertMatch(named, id, m.body, m.value, documentGeneration, generation)
	if record != noRecord {
		named.liveRecords[key] = record
		named.rowCounts.addChange(generation, 1)
	}
	return err
}

// importNamedRow adds the row for the generations at which both put, a stored vector, and document are visible.
func (s *Store) importNamedRow(named *namedVector, put *mvcc.Mutation, visible lifetime, document importedDocument) error {
	common := lifetime{max(visible.first, document.first), min(visible.end, document.end)}
	if common.first >= common.end {
		return nil
	}
	record, err := s.matcher.insertMatch(named, put.Key, document.body, put.Value, document.first, common.first)
	if record == noRecord {
		return err
	}
	named.rowCounts.importVersion(common)
	if common.end == noEnd {
		named.liveRecords[computeIDDigest(put.Key)] = record
	} else {
		named.Delete(record, common.end)
	}
	return nil
}

// collectNamedVectorsLocked raises the floors of the named vectors, and frees the indexes that no generation at or
// above floor can search.
func (s *Store) collectNamedVectorsLocked(floor uint64) {
	for name, named := range *s.namedVectors.Load() {
		if floor < named.endGeneration.Load() {
			named.rowCounts.raiseFloor(floor)
			named.Collect(floor)
			continue
		}
		remaining := maps.Clone(*s.namedVectors.Load())
		delete(remaining, name)
		s.namedVectors.Store(&remaining)
		s.index.closeRows(&named.storeRows)
	}
}
