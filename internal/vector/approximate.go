package vector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/bilmora/genpin/internal/vector/capped"
	"github.com/bilmora/genpin/internal/wait"
)

// MaxEffort is the Query.Effort at which an approximate search is exact.
const MaxEffort = capped.EffortCount

func (s *space) getCappedSpace() capped.Space {
	return capped.Space{Dimension: s.dimension, UsesNorms: s.metric == InnerProduct, Kernels: s.kernels}
}

// Trainer collects a sample of the rows of a cluster, and trains a definition from it.
type Trainer struct {
	*capped.Trainer
	space space
}

// NewTrainer returns the Trainer of a definition for about rowCount rows.
func NewTrainer(options Options, rowCount int) (*Trainer, error) {
	space, err := newSpace(options)
	if err != nil {
		return nil, err
	}
	return &Trainer{capped.NewTrainer(space.getCappedSpace(), rowCount), space}, nil
}

// AddVector adds a row to the sample. It retains no memory of vector.
func (t *Trainer) AddVector(vector []float32) error {
	if err := t.space.validateVector(vector); err != nil {
		return err
	}
	t.Trainer.AddVector(vector)
	return nil
}

// ApproximateIndex is the rows of an Index under one definition, numbered by their records.
//
// Invariant: once it is built, it has every record that has not expired, from before Shard.Insert returns. It loses an
// expired record before that is reused.
type ApproximateIndex struct {
	owner *Index
	rows  *capped.Index

	// mutex serializes Close and compactions, and guards isClosed.
	mutex    wait.Mutex
	isClosed bool
}

// BuildDefinition returns once every row, superseded ones too, can be searched by the encoded definition. Inserts and
// searches continue meanwhile. The result ends with x, or with its Close.
func (x *Index) BuildDefinition(ctx context.Context, encoded []byte) (*ApproximateIndex, error) {
	rows, err := capped.NewIndex(ctx, x.getCappedSpace(), encoded)
	if err != nil {
		return nil, err
	}
	built := &ApproximateIndex{owner: x, rows: rows}
	// A host that has restarted serves no search until the build ends.
	isIdle := func() bool { return !x.isBeingSearched() }
	recordCount, err := x.attachApproximate(built)
	if err == nil {
		err = capped.RunUrgentBatches(ctx, recordCount, isIdle, built.addMissingRecords)
	}
	if err == nil {
		err = built.compact(ctx, nil)
	}
	if err == nil {
		err = x.prepareRecordAttributes()
	}
	if err != nil {
		built.Close()
		return nil, translateCappedError(err)
	}
	return built, nil
}

// attachApproximate makes later inserts add their records to built. The earlier records are below recordCount.
func (x *Index) attachApproximate(built *ApproximateIndex) (recordCount int, err error) {
	x.records.mutex.Lock()
	defer x.records.mutex.Unlock()
	if x.records.isClosed {
		return 0, ErrClosed
	}
	attached := append(slices.Clone(x.listApproximates()), built)
	x.approximates.Store(&attached)
	return x.records.usedCount, nil
}

func (x *Index) listApproximates() []*ApproximateIndex { return *x.approximates.Load() }

// addMissingRecords adds the records from first to end that have not expired, unless their insert did.
func (a *ApproximateIndex) addMissingRecords(first, end int) error {
	records := a.owner.records
	// The view keeps a record that expires meanwhile from being removed before it is added.
	pinned, err := a.owner.pinView()
	if err != nil {
		return err
	}
	defer pinned.release()
	var missing []RecordID
	records.mutex.Lock()
	for record := RecordID(first); record < RecordID(end); record++ {
		if records.getHeader(record).deleted.Load() != expired && !a.rows.HasRow(uint32(record)) {
			missing = append(missing, record)
		}
	}
	records.mutex.Unlock()
	var encoded capped.EncodedRow
	for _, record := range missing {
		if err := a.rows.EncodeRow(records.getVector(record)[:a.owner.dimension], &encoded); err != nil {
			return err
		}
		if err := a.rows.AddRow(uint32(record), &encoded); err != nil {
			return err
		}
	}
	return nil
}

// compact returns once no search can read the dropped records.
func (a *ApproximateIndex) compact(ctx context.Context, dropped []RecordID) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return nil
	}
	rows := make([]uint32, len(dropped))
	for i, record := range dropped {
		rows[i] = uint32(record)
	}
	return a.rows.Compact(ctx, rows)
}

// removeEntries takes the records that a merge dropped, and returns those that no approximate index refers to any more.
// Compaction copies every entry, so it waits for a full merge. It needs x.mergeMutex.
func (x *Index) removeEntries(ctx context.Context, dropped []RecordID, kind mergeKind) ([]RecordID, error) {
	x.droppedRecords = append(x.droppedRecords, dropped...)
	for _, approximate := range x.listApproximates() {
		if kind == minorMerge {
			return nil, nil
		}
		if err := approximate.compact(ctx, x.droppedRecords); err != nil {
			return nil, err
		}
	}
	reusable := x.droppedRecords
	x.droppedRecords = nil
	return reusable, nil
}

// Close waits for the running searches and frees the index. Later searches of it fail with ErrClosed. It is idempotent.
func (a *ApproximateIndex) Close() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return
	}
	a.isClosed = true
	x := a.owner
	// Searches end before the index is detached, because they would miss later inserts and meet reused records.
	a.rows.StopReads()
	x.records.mutex.Lock()
	attached := slices.DeleteFunc(slices.Clone(x.listApproximates()), func(other *ApproximateIndex) bool { return other == a })
	x.approximates.Store(&attached)
	x.records.mutex.Unlock()
	a.rows.Release()
}

func translateCappedError(err error) error {
	if errors.Is(err, capped.ErrClosed) {
		return ErrClosed
	}
	return err
}

// encodedVector is a vector in the form of some approximate indexes.
type encodedVector struct {
	indexes []*ApproximateIndex
	rows    []capped.EncodedRow
}

var encodedVectors = sync.Pool{New: func() any { return new(encodedVector) }}

// encodeVector implements recordObserver.
func (x *Index) encodeVector(vector []float32, encoded *encodedVector) {
	encoded.indexes = encoded.indexes[:0]
	for _, approximate := range x.listApproximates() {
		encoded.getRow(approximate, vector)
	}
}

// getRow returns vector in the form of approximate, and encodes it unless e has it. It returns nil if that is closed.
func (e *encodedVector) getRow(approximate *ApproximateIndex, vector []float32) *capped.EncodedRow {
	if position := slices.Index(e.indexes, approximate); position >= 0 {
		return &e.rows[position]
	}
	if len(e.rows) == len(e.indexes) {
		e.rows = append(e.rows, capped.EncodedRow{})
	}
	row := &e.rows[len(e.indexes)]
	if approximate.rows.EncodeRow(vector, row) != nil {
		return nil
	}
	e.indexes = append(e.indexes, approximate)
	return row
}

// addEntries adds a new record to the approximate indexes. It needs RecordStore.mutex.
func (x *Index) addEntries(record RecordID, encoded *encodedVector) error {
	vector := x.records.getVector(record)[:x.dimension]
	for _, approximate := range x.listApproximates() {
		if row := encoded.getRow(approximate, vector); row != nil {
			if err := approximate.rows.AddRow(uint32(record), row); err != nil {
				return fmt.Errorf("add to the approximate index: %w", err)
			}
		}
	}
	return nil
}
