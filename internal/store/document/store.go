// Package document holds the document shards of a host. Each is a Store, an mvcc.Engine of encoded
// StoredDocument values, and one Index searches any set of them.
//
// Invariants:
//   - A value is held once, in a vector.Shard. The inner engine holds its vector.RecordID
//     (and, with Options.KeepsBodiesInEngine, the fields before the vector). Reads and
//     exports restore the whole value, so nothing outside this package sees a vector.RecordID.
//   - Every put with a vector has a row in the index with the same lifetime. A document without a vector, and the
//     mark of an invalid one, are held by the inner engine alone, so no search can return them.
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

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/vector"
)

// See journal/index-warm-up.md.
const (
	// maxPreparationDelay bounds the time for which a shard gives no answers in preference to slow ones.
	maxPreparationDelay = 10 * time.Second
	// maxGenerationDelay bounds what pacing a large backfill chunk adds to the visibility delay of live writes.
	maxGenerationDelay = 50 * time.Millisecond
)

// Store implements mvcc.Engine. Its keys are document ids, and its subkeys are empty.
type Store struct {
	// Engine is the inner engine. The backfill methods are used unchanged.
	mvcc.Engine
	index *Index
	// rows is nil until SetSchema.
	rows  atomic.Pointer[storeRows]
	marks markHistory

	// mutex guards the following fields and orders the changes of the floor of rows.
	mutex     sync.Mutex
	floor     atomic.Uint64
	exporters map[*exporter]struct{}
	isClosed  atomic.Bool

	// The remaining fields belong to the writer.
	parser      valueParser
	innerValue  []byte
	importState importState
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
	return &Store{Engine: inner, index: x, exporters: map[*exporter]struct{}{}}
}

// SetSchema fixes the dimension and the metric. It must precede the first put with a vector, applied
// or imported. A nil or repeated schema changes nothing; a different one is an error.
func (s *Store) SetSchema(schema *genpinv1.DocumentSchema) error {
	if schema == nil {
		return nil
	}
	options := vector.Options{Dimension: int(schema.Dimension)}
	switch schema.Metric {
	case genpinv1.Metric_METRIC_COSINE:
		options.Metric = vector.Cosine
	case genpinv1.Metric_METRIC_INNER_PRODUCT:
		options.Metric = vector.InnerProduct
	default:
		return fmt.Errorf("document schema: metric %v is not supported", schema.Metric)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed.Load() {
		return mvcc.ErrClosed
	}
	if current := s.rows.Load(); current != nil {
		if current.space.options != options {
			return fmt.Errorf("document schema: dimension %d and metric %v differ from the earlier schema", schema.Dimension, schema.Metric)
		}
		return nil
	}
	space, err := s.index.acquireSpace(options)
	if err != nil {
		return fmt.Errorf("document schema: %w", err)
	}
	s.rows.Store(&storeRows{space.records.NewShard(), space})
	return nil
}

// insertRow adds the row of a put to the index, and replaces the mutation's value by
// the inner one, which is valid until the next call. It returns noRecord unless the mutation has a vector.
func (s *Store) insertRow(generation uint64, mutation *mvcc.Mutation) (vector.RecordID, error) {
	if len(mutation.Subkey) > 0 {
		return 0, fmt.Errorf("document: subkey has %d bytes, expected none", len(mutation.Subkey))
	}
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
		innerBody, row.Payload = row.Payload, nil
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
func (s *Store) paceInsert() time.Duration {
	rows := s.rows.Load()
	if rows == nil {
		return 0
	}
	return rows.space.searcher.PaceBulkInsert()
}

func (s *Store) paceBackfill(generation uint64) {
	if generation != s.pacedGeneration {
		s.pacedGeneration = generation
		s.generationDelay = 0
	}
	if s.generationDelay < maxGenerationDelay {
		s.generationDelay += s.paceInsert()
	}
}

// Apply implements mvcc.Engine.
func (s *Store) Apply(generation uint64, mutation mvcc.Mutation) (bool, error) {
	if mutation.Backfill {
		s.paceBackfill(generation)
	}
	previous, previousGeneration, err := s.Engine.Get(mutation.Key, nil, generation, s.innerValue[:0])
	if err != nil {
		return false, err
	}
	s.innerValue = previous
	previousMarkCount := countMarks(previous)
	previousRecord := noRecord
	if previousGeneration != 0 {
		previousRecord, _ = splitInnerValue(previous)
	}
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
	s.marks.addChange(generation, countMarks(mutation.Value)-previousMarkCount)
	return true, nil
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
	s.marks.raiseFloor(floor)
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
	if err != nil || versionGeneration == 0 {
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
	if record == noRecord {
		return buffer, nil
	}
	err := s.rows.Load().ReadRow(record, generation, func(payload []byte, values []float32) {
		buffer = appendVectorField(append(buffer, payload...), values)
	})
	return buffer, translateError(err)
}

// Scan implements mvcc.Reader. It returns one row at most.
func (s *Store) Scan(key []byte, generation uint64, options mvcc.ScanOptions, rows *mvcc.Rows) (bool, error) {
	if _, err := s.Engine.Scan(key, generation, options, rows); err != nil || rows.Len() == 0 {
		return false, err
	}
	inner := rows.At(0)
	value, err := s.appendWholeValue(nil, inner.Value, generation)
	rows.Reset()
	if err == nil {
		rows.Append(mvcc.Row{Value: value, Generation: inner.Generation})
	}
	return false, err
}

// GetStatistics implements mvcc.Reader. The sizes are those of the whole values, plus recordIDBytes for each value
// without a vector.
func (s *Store) GetStatistics() mvcc.Statistics {
	statistics := s.Engine.GetStatistics()
	statistics.MarkCount = s.marks.getCount(math.MaxUint64)
	if shard := s.rows.Load(); shard != nil {
		rows := shard.GetStatistics()
		extraBytes := int64(computeVectorFieldSize(shard.space.options.Dimension) - recordIDBytes)
		statistics.LiveBytes += int64(rows.LiveRowCount)*extraBytes + int64(rows.LivePayloadBytes)
		statistics.SupersededBytes += int64(rows.SupersededRowCount)*extraBytes + int64(rows.SupersededPayloadBytes)
		statistics.AllocatedBytes += int64(rows.AllocatedBytes)
	}
	return statistics
}

// PrepareSearches waits until searches have their usual cost after a bulk load, for at most maxPreparationDelay.
func (s *Store) PrepareSearches(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxPreparationDelay)
	defer cancel()
	if rows := s.rows.Load(); rows != nil {
		rows.space.searcher.PrepareSearches(ctx)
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
	s.mutex.Unlock()
	if rows := s.rows.Load(); rows != nil && !wasClosed {
		rows.Close()
		s.index.releaseSpace(rows.space)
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
