// Package document holds the document shards of a host. Each is a Store, an mvcc.Engine of the rows that
// storewire.DocumentRow describes, and one Index searches any set of them.
//
// Invariants:
//   - A shared document with a default vector is held once, in a vector.Shard. The inner engine holds its
//     vector.RecordID (and, with Options.KeepsBodiesInEngine, the whole value). Reads and
//     exports restore the whole value, so nothing outside this package sees a vector.RecordID.
//   - Every such put has a row in the default vector's index with the same lifetime. A document without that vector,
//     and the mark of an invalid one, are held by the inner engine alone, so no search of it can return them.
//   - The inner engine holds every other row as it is. The index of a named vector is derived from those rows
//     (named_vector.go). The rows of an owner are in no index.
//   - The keyword index is derived from the shared documents too (keywords.go).
//   - The rows of the index key say how the searches of each generation rank (manifest.go).
//   - The vector.Shard's floor passes neither the inner engine's nor that of an open export.
package document

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/vector"
	"github.com/bilmora/genpin/internal/wait"
)

// See journal/index-warm-up.md.
const (
	// maxPreparationDelay bounds the time for which a shard gives no answers in preference to slow ones.
	maxPreparationDelay = 10 * time.Second
	// maxGenerationDelay bounds what pacing a large backfill chunk adds to the visibility delay of live writes.
	maxGenerationDelay = 50 * time.Millisecond
)

// Store implements mvcc.Engine.
type Store struct {
	// Engine is the inner engine. The backfill methods are used unchanged.
	mvcc.Engine
	index *Index
	// rows is the index of the default vector. It is nil until the schema has one.
	rows atomic.Pointer[storeRows]
	// namedVectors has those that a readable generation can search. The map is immutable.
	namedVectors atomic.Pointer[map[string]*namedVector]
	// documentCounts has the number of shared documents of each kind but absentDocument.
	documentCounts [documentKindCount]countHistory
	// ownMarkCount is the number of own documents whose newest version is a mark.
	ownMarkCount atomic.Int64
	// manifests has the readable versions of the index manifest, ascending. The slice is immutable, and replaced under mutex.
	manifests           atomic.Pointer[[]*manifestVersion]
	lastWriteGeneration atomic.Uint64
	// keywords is nil until the schema has them.
	keywords atomic.Pointer[keywordIndex]
	// vectorSchemas has the vectors of the newest schema. It is nil before the first.
	vectorSchemas atomic.Pointer[[]*schema.Vector]

	// mutex guards the following fields and orders the changes of the floor of rows.
	mutex     sync.Mutex
	floor     atomic.Uint64
	exporters map[*exporter]struct{}
	isClosed  atomic.Bool
	// vectorEnds has the end_generation of each dropped vector, the default one included. The map is immutable.
	vectorEnds map[string]uint64

	// The remaining fields belong to the writer.
	parser      valueParser
	innerValue  []byte
	matcher     vectorMatcher
	importState importState
	// lastDocumentGeneration is the newest generation of an applied or imported put or delete of a shared document.
	lastDocumentGeneration uint64
	// format5Generation is the last argument of SetFormat5Generation.
	format5Generation uint64
	// generationDelay is the time for which the backfill mutations of pacedGeneration have been delayed.
	pacedGeneration uint64
	generationDelay time.Duration
}

// storeRows is the part of a vectorSpace that belongs to one Store.
type storeRows struct {
	*vector.Shard
	space *vectorSpace
}

var _ mvcc.Engine = (*Store)(nil)

// NewStore returns an empty shard. It takes ownership of inner, which must be empty.
func (x *Index) NewStore(inner mvcc.Engine) *Store {
	s := &Store{Engine: inner, index: x, exporters: map[*exporter]struct{}{}}
	s.namedVectors.Store(&map[string]*namedVector{})
	return s
}

// insertRow adds the put of a shared document to the default vector's index, and replaces the mutation's value by
// the inner one, which is valid until the next call. It returns noRecord unless the mutation has a vector.
func (s *Store) insertRow(generation uint64, mutation *mvcc.Mutation) (vector.RecordID, error) {
	if mutation.Delete {
		mutation.Value = nil
		return noRecord, nil
	}
	if err := s.parser.parse(mutation.Value); err != nil {
		return 0, err
	}
	if len(s.parser.vector) == 0 {
		s.innerValue = appendInnerValue(s.innerValue[:0], noRecord, mutation.Value)
		mutation.Value = s.innerValue
		return noRecord, nil
	}
	rows := s.rows.Load()
	if rows == nil {
		return 0, errors.New("document: put before the schema defines documents")
	}
	row := vector.Row{
		ID: mutation.Key, Vector: s.parser.vector, Labels: s.parser.labels, Properties: s.parser.properties,
		Payload: s.parser.body, Created: generation,
	}
	var innerBody []byte
	if s.index.options.KeepsBodiesInEngine {
		innerBody = mutation.Value
		row.Payload = nil
	}
	record, err := rows.Insert(row)
	if err != nil {
		return 0, translateError(err)
	}
	s.innerValue = appendInnerValue(s.innerValue[:0], record, innerBody)
	mutation.Value = s.innerValue
	return record, nil
}

// paceInsert slows a bulk writer while searches have to scan many unmerged rows. It returns the delay.
func (s *Store) paceInsert(mutation *mvcc.Mutation) time.Duration {
	rows := s.rows.Load()
	if named := s.findNamedVector(mutation.Subkey); named != nil {
		rows = &named.storeRows
	}
	if rows == nil || storewire.IsOwnerKey(mutation.Key) {
		return 0
	}
	return rows.space.searcher.PaceBulkInsert()
}

func (s *Store) paceBackfill(generation uint64, mutation *mvcc.Mutation) {
	if generation != s.pacedGeneration {
		s.pacedGeneration = generation
		s.generationDelay = 0
	}
	if s.generationDelay < maxGenerationDelay {
		s.generationDelay += s.paceInsert(mutation)
	}
}

// Apply implements mvcc.Engine.
func (s *Store) Apply(generation uint64, mutation mvcc.Mutation) (bool, error) {
	if storewire.IsIndexKey(mutation.Key) {
		return s.applyIndexRow(generation, mutation)
	}
	if !storewire.IsOwnerKey(mutation.Key) {
		s.lastWriteGeneration.Store(generation)
	}
	if mutation.Backfill {
		s.paceBackfill(generation, &mutation)
	}
	previous, _, err := s.Engine.Get(mutation.Key, mutation.Subkey, generation, s.innerValue[:0])
	if err != nil {
		return false, err
	}
	s.innerValue = previous
	if isSharedDocument(mutation.Key, mutation.Subkey) {
		return s.applySharedDocument(generation, mutation, previous)
	}
	if !storewire.IsOwnerKey(mutation.Key) && len(storewire.GetVectorName(mutation.Subkey)) == 0 {
		return false, fmt.Errorf("document: subkey %q of a shared document names no vector", mutation.Subkey)
	}
	return s.applyOtherRow(generation, mutation, previous)
}

// applyOtherRow is Apply for a named vector or an own document, whose value before the mutation is previous.
func (s *Store) applyOtherRow(generation uint64, mutation mvcc.Mutation, previous []byte) (bool, error) {
	applied, err := s.Engine.Apply(generation, mutation)
	if !applied || err != nil {
		return applied, err
	}
	if storewire.IsMark(previous) {
		s.addMarkCount(mutation.Subkey, -1)
	}
	if !mutation.Delete && storewire.IsMark(mutation.Value) {
		s.addMarkCount(mutation.Subkey, 1)
	}
	if named := s.findNamedVector(mutation.Subkey); named != nil && !storewire.IsOwnerKey(mutation.Key) {
		err = s.updateNamedRow(named, mutation.Key, generation)
	}
	return true, err
}

// addMarkCount records a change of the number of marks among the rows that are not shared documents.
func (s *Store) addMarkCount(subkey []byte, change int64) {
	if len(storewire.GetVectorName(subkey)) == 0 {
		s.ownMarkCount.Add(change)
	} else if named := s.findNamedVector(subkey); named != nil {
		named.markCount.Add(change)
	}
}

// applySharedDocument is Apply for a shared document, whose inner value before the mutation is previous.
func (s *Store) applySharedDocument(generation uint64, mutation mvcc.Mutation, previous []byte) (bool, error) {
	previousKind := classifyDocument(previous)
	previousRecord := noRecord
	if previousKind != absentDocument {
		previousRecord, _ = splitInnerValue(previous)
	}
	whole := mutation
	record, err := s.insertRow(generation, &mutation)
	if err != nil {
		return false, err
	}
	applied, err := s.Engine.Apply(generation, mutation)
	if !applied || err != nil {
		s.deleteRow(record, generation)
		return applied, err
	}
	s.deleteRow(previousRecord, generation)
	s.lastDocumentGeneration = generation
	if k := s.keywords.Load(); k != nil {
		if err := k.applyMutation(generation, whole); err != nil {
			return true, err
		}
	}
	if kind := classifyDocument(mutation.Value); kind != previousKind {
		s.addDocumentCount(previousKind, generation, -1)
		s.addDocumentCount(kind, generation, 1)
	}
	for _, named := range *s.namedVectors.Load() {
		if err := s.updateNamedRow(named, mutation.Key, generation); err != nil {
			return true, err
		}
	}
	return true, nil
}

func (s *Store) addDocumentCount(kind documentKind, generation uint64, change int64) {
	if kind != absentDocument {
		s.documentCounts[kind].addChange(generation, change)
	}
}

// deleteRow ends the lifetime of record's row at generation. It does nothing for noRecord.
func (s *Store) deleteRow(record vector.RecordID, generation uint64) {
	if record != noRecord {
		s.rows.Load().Delete(record, generation)
	}
}

// Collect implements mvcc.Engine.
func (s *Store) Collect(floor uint64, versionLimit int) (bool, error) {
	more, err := s.Engine.Collect(floor, versionLimit)
	if err == nil {
		s.raiseFloor(floor)
	}
	return more, err
}

func (s *Store) raiseFloor(floor uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	floor = max(floor, s.floor.Load())
	s.floor.Store(floor)
	for kind := range s.documentCounts {
		s.documentCounts[kind].raiseFloor(floor)
	}
	s.collectManifestsLocked(floor)
	if k := s.keywords.Load(); k != nil {
		k.Collect(floor)
	}
	s.collectNamedVectorsLocked(floor)
	s.filterDroppedVectorsLocked(floor)
	for open := range s.exporters {
		floor = min(floor, open.floor)
	}
	if rows := s.rows.Load(); rows != nil {
		rows.Collect(floor)
	}
}

// Get implements mvcc.Reader.
func (s *Store) Get(key, subkey []byte, generation uint64, buffer []byte) ([]byte, uint64, error) {
	extended, versionGeneration, err := s.Engine.Get(key, subkey, generation, buffer)
	if err != nil || versionGeneration == 0 || !isSharedDocument(key, subkey) {
		return extended, versionGeneration, err
	}
	if extended, err = s.appendWholeValue(extended[:len(buffer)], extended[len(buffer):], generation); err != nil {
		return buffer, 0, err
	}
	return extended, versionGeneration, nil
}

// appendWholeValue appends the StoredDocument of a version that is visible at generation or later.
// innerValue may lie in the spare capacity of buffer.
func (s *Store) appendWholeValue(buffer, innerValue []byte, generation uint64) ([]byte, error) {
	record, body := splitInnerValue(innerValue)
	buffer = append(buffer, body...)
	if record == noRecord || s.index.options.KeepsBodiesInEngine {
		return buffer, nil
	}
	err := s.rows.Load().ReadRow(record, generation, func(payload []byte, values []float32) {
		buffer = appendVectorField(append(buffer, payload...), values)
	})
	return buffer, translateError(err)
}

// getBody is Get for a shared document without its default vector.
func (s *Store) getBody(id []byte, generation uint64, buffer []byte) ([]byte, uint64, error) {
	extended, versionGeneration, err := s.Engine.Get(id, nil, generation, buffer)
	if err != nil || versionGeneration == 0 {
		return buffer, 0, err
	}
	record, body := splitInnerValue(extended[len(buffer):])
	if s.index.options.KeepsBodiesInEngine {
		body = removeVector(body)
	}
	extended = append(extended[:len(buffer)], body...)
	if record != noRecord && !s.index.options.KeepsBodiesInEngine {
		err = s.rows.Load().ReadRow(record, generation, func(payload []byte, _ []float32) {
			extended = append(extended, payload...)
		})
	}
	return extended, versionGeneration, translateError(err)
}

// Scan implements mvcc.Reader. The byte limits count a shared document by its inner value.
func (s *Store) Scan(key []byte, generation uint64, options mvcc.ScanOptions, rows *mvcc.Rows) (bool, error) {
	hasMore, err := s.Engine.Scan(key, generation, options, rows)
	if err != nil || rows.Len() == 0 || !isSharedDocument(key, rows.At(0).Subkey) {
		return hasMore, err
	}
	value, err := s.appendWholeValue(nil, rows.At(0).Value, generation)
	if err != nil {
		rows.Reset()
		return false, err
	}
	rows.ReplaceValue(0, value)
	return hasMore, nil
}

// GetStatistics implements mvcc.Reader. The sizes are those of the whole values, plus recordIDBytes for each value
// without a vector, plus the rows of the named vectors' indexes.
func (s *Store) GetStatistics() mvcc.Statistics {
	statistics := s.Engine.GetStatistics()
	statistics.MarkCount = s.documentCounts[markedDocument].getCount(math.MaxUint64) + s.ownMarkCount.Load()
	for _, named := range *s.namedVectors.Load() {
		statistics.MarkCount += named.markCount.Load()
		// A rewrite of a small document supersedes a whole row of each index, which the history budget must bound.
		rows := named.GetStatistics()
		rowBytes := int64(computeVectorFieldSize(named.space.options.Dimension))
		statistics.LiveBytes += int64(rows.LiveRowCount) * rowBytes
		statistics.SupersededBytes += int64(rows.SupersededRowCount) * rowBytes
		statistics.AllocatedBytes += int64(rows.AllocatedBytes)
	}
	if k := s.keywords.Load(); k != nil {
		statistics.AllocatedBytes += int64(k.CountBytes())
	}
	if shard := s.rows.Load(); shard != nil {
		rows := shard.GetStatistics()
		extraBytes := int64(computeVectorFieldSize(shard.space.options.Dimension) - recordIDBytes)
		if s.index.options.KeepsBodiesInEngine {
			extraBytes = 0
		}
		statistics.LiveBytes += int64(rows.LiveRowCount)*extraBytes + int64(rows.LivePayloadBytes)
		statistics.SupersededBytes += int64(rows.SupersededRowCount)*extraBytes + int64(rows.SupersededPayloadBytes)
		statistics.AllocatedBytes += int64(rows.AllocatedBytes)
	}
	return statistics
}

// PrepareSearches waits, after a bulk load, until every readable generation can be searched. It then waits until
// searches have their usual cost, for at most maxPreparationDelay.
func (s *Store) PrepareSearches(ctx context.Context) {
	s.waitForBuilds(ctx)
	if k := s.keywords.Load(); k != nil {
		_ = wait.Receive(ctx, k.isBuilt)
	}
	ctx, cancel := context.WithTimeout(ctx, maxPreparationDelay)
	defer cancel()
	if rows := s.rows.Load(); rows != nil {
		rows.space.searcher.PrepareSearches(ctx)
	}
	for _, named := range *s.namedVectors.Load() {
		named.space.searcher.PrepareSearches(ctx)
	}
}

// checkReadable returns the error of a read at generation that begins now.
func (s *Store) checkReadable(generation uint64) error {
	if s.isClosed.Load() {
		return mvcc.ErrClosed
	}
	if generation < s.floor.Load() {
		return mvcc.ErrBelowFloor
	}
	return nil
}

// Close implements mvcc.Engine.
func (s *Store) Close() error {
	s.mutex.Lock()
	wasClosed := s.isClosed.Swap(true)
	s.releaseManifestsLocked(len(s.listManifestVersions()))
	s.mutex.Unlock()
	if rows := s.rows.Load(); rows != nil && !wasClosed {
		s.index.closeRows(rows)
	}
	for _, named := range *s.namedVectors.Swap(&map[string]*namedVector{}) {
		s.index.closeRows(&named.storeRows)
	}
	return s.Engine.Close()
}

// translateError maps the errors of the index to those that callers of an engine expect.
func translateError(err error) error {
	switch {
	case errors.Is(err, vector.ErrBelowFloor):
		return mvcc.ErrBelowFloor
	case errors.Is(err, vector.ErrClosed):
		return mvcc.ErrClosed
	}
	return err
}
