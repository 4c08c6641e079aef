// Package document is an mvcc.Engine of encoded StoredDocument values that can also be searched.
//
// Invariants:
//   - A value is held once, in a vector.Index. The inner engine holds its slot
//     (and, with Options.KeepsBodiesInEngine, the fields before the vector). Reads and
//     exports restore the whole value, so nothing outside this package sees a slot.
//   - Every put in the inner engine has a row in the index with the same lifetime.
//   - The index's floor passes neither the inner engine's nor that of an open export.
package document

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/store/mvcc"
	"github.com/bilmora/genpin/internal/vector"
)

// maxDefaultCoreCount is about the number of cores whose scans saturate a machine's memory bandwidth.
const maxDefaultCoreCount = 12

// Options configures a Store.
type Options struct {
	// CoreCount bounds the goroutines that search at a time. The default is GOMAXPROCS, at most 12.
	CoreCount int
	// KeepsBodiesInEngine leaves labels and text in the inner engine, so that they need no memory if
	// that is on disk. It is off because it costs an engine read per hit. See journal/document-bodies.md.
	KeepsBodiesInEngine bool
}

// Store implements mvcc.Engine. Its keys are document ids, and its subkeys are empty.
type Store struct {
	// Engine is the inner engine. The backfill methods are used unchanged.
	mvcc.Engine
	scheduler           *scheduler
	keepsBodiesInEngine bool
	// index is nil until SetSchema.
	index atomic.Pointer[configuredIndex]

	// mutex guards the following fields and orders the changes of the index's floor.
	mutex     sync.Mutex
	floor     atomic.Uint64
	exporters map[*exporter]struct{}
	isClosed  atomic.Bool

	// The remaining fields belong to the writer.
	parser      valueParser
	innerValue  []byte
	importState importState
}

type configuredIndex struct {
	*vector.Index
	options vector.Options
}

var _ mvcc.Engine = (*Store)(nil)

// NewStore takes ownership of inner, which must be empty.
func NewStore(inner mvcc.Engine, options Options) *Store {
	if options.CoreCount < 1 {
		options.CoreCount = min(runtime.GOMAXPROCS(0), maxDefaultCoreCount)
	}
	s := &Store{Engine: inner, keepsBodiesInEngine: options.KeepsBodiesInEngine, exporters: map[*exporter]struct{}{}}
	s.scheduler = newScheduler(options.CoreCount, func(queries []vector.Query, parallelize vector.Parallelizer) ([]vector.Result, int) {
		return s.index.Load().Search(queries, parallelize)
	})
	return s
}

// SetSchema fixes the dimension and the metric. It must precede the first put, applied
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
	if current := s.index.Load(); current != nil {
		if current.options != options {
			return fmt.Errorf("document schema: dimension %d and metric %v differ from the earlier schema", schema.Dimension, schema.Metric)
		}
		return nil
	}
	index, err := vector.NewIndex(options)
	if err != nil {
		return fmt.Errorf("document schema: %w", err)
	}
	s.index.Store(&configuredIndex{index, options})
	return nil
}

// insertRow adds the row of a put to the index, and replaces the mutation's value by
// the inner one, which is valid until the next call. It does nothing for a delete.
func (s *Store) insertRow(generation uint64, mutation *mvcc.Mutation) (vector.Slot, error) {
	if len(mutation.Subkey) > 0 {
		return 0, fmt.Errorf("document: subkey has %d bytes, expected none", len(mutation.Subkey))
	}
	if mutation.Delete {
		return 0, nil
	}
	index := s.index.Load()
	if index == nil {
		return 0, errors.New("document: put before the schema defines documents")
	}
	if err := s.parser.parse(mutation.Value); err != nil {
		return 0, err
	}
	row := vector.Row{ID: mutation.Key, Vector: s.parser.vector, Labels: s.parser.labels, Payload: s.parser.body, Created: generation}
	var innerBody []byte
	if s.keepsBodiesInEngine {
		innerBody, row.Payload = row.Payload, nil
	}
	slot, err := index.Insert(row)
	if err != nil {
		return 0, translateError(err)
	}
	s.innerValue = appendInnerValue(s.innerValue[:0], slot, innerBody)
	mutation.Value = s.innerValue
	return slot, nil
}

// Apply implements mvcc.Engine.
func (s *Store) Apply(generation uint64, mutation mvcc.Mutation) (bool, error) {
	previous, previousGeneration, err := s.Engine.Get(mutation.Key, nil, generation, s.innerValue[:0])
	if err != nil {
		return false, err
	}
	var previousSlot vector.Slot
	if s.innerValue = previous; previousGeneration != 0 {
		previousSlot, _ = splitInnerValue(previous)
	}
	slot, err := s.insertRow(generation, &mutation)
	if err != nil {
		return false, err
	}
	applied, err := s.Engine.Apply(generation, mutation)
	if applied && err == nil {
		if previousGeneration != 0 {
			s.index.Load().Delete(previousSlot, generation)
		}
	} else if !mutation.Delete {
		s.index.Load().Delete(slot, generation)
	}
	return applied, err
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
	for open := range s.exporters {
		floor = min(floor, open.floor)
	}
	if index := s.index.Load(); index != nil {
		index.Collect(floor)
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
	slot, body := splitInnerValue(innerValue)
	buffer = append(buffer, body...)
	err := s.index.Load().ReadRow(slot, generation, func(payload []byte, values []float32) {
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

// GetStatistics implements mvcc.Reader. The sizes are those of the whole values.
func (s *Store) GetStatistics() mvcc.Statistics {
	statistics := s.Engine.GetStatistics()
	if index := s.index.Load(); index != nil {
		rows, extraBytes := index.GetStatistics(), int64(computeVectorFieldSize(index.options.Dimension)-slotBytes)
		statistics.LiveBytes += int64(rows.LiveRowCount)*extraBytes + int64(rows.LivePayloadBytes)
		statistics.HistoryBytes += int64(rows.HistoryRowCount)*extraBytes + int64(rows.HistoryPayloadBytes)
		statistics.AllocatedBytes += int64(rows.AllocatedBytes)
	}
	return statistics
}

// Close implements mvcc.Engine.
func (s *Store) Close() error {
	s.mutex.Lock()
	s.isClosed.Store(true)
	s.mutex.Unlock()
	if index := s.index.Load(); index != nil {
		index.Close()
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
