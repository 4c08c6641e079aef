package capped

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/offheap"
)

// rewriteBatchLists is the number of lists that Compact copies before it lets other goroutines run.
const rewriteBatchLists = 16

// ErrClosed reports a read after Index.StopReads.
var ErrClosed = errors.New("capped: index is closed")

// rowState is what an Index knows of a row besides its codes.
type rowState struct {
	lists  listSet
	weight float32
	// isPresent needs Index.mutex. The other fields never change while a list has the row.
	isPresent bool
}

// Index holds rows under one definition. The caller numbers them densely. It is safe for concurrent use.
type Index struct {
	directory *directory
	searchers sync.Pool
	rowCount  atomic.Int64

	// mutex serializes the writers of the tables. Readers take no lock.
	mutex    sync.Mutex
	codes    *offheap.Table[int8]
	sketches *offheap.Table[uint64]
	states   *offheap.Table[rowState]
	lists    *listTable

	readerMutex sync.Mutex
	// readers counts the calls that began after the last call of waitForReaders.
	readers  *sync.WaitGroup
	isClosed bool
}

// NewIndex returns an empty index of an encoded definition, of which it retains no memory. The caller must release it.
func NewIndex(ctx context.Context, space Space, encoded []byte) (*Index, error) {
	decoded, err := decodeDefinition(space, encoded)
	if err != nil {
		return nil, err
	}
	d, err := newDirectory(ctx, space, decoded)
	if err != nil {
		return nil, err
	}
	chunkBytes := d.chooseChunkBytes()
	x := &Index{
		directory: d,
		codes:     offheap.NewTable[int8](space.getWidth(), chunkBytes),
		sketches:  offheap.NewTable[uint64](countSketchWords(d.getSignWidth()), chunkBytes),
		states:    offheap.NewTable[rowState](1, chunkBytes),
		lists:     newListTable(d.centroids.countRows(), d.getSignWidth(), chunkBytes),
		readers:   new(sync.WaitGroup),
	}
	x.searchers.New = func() any { return newSearcher(x) }
	return x, nil
}

// SkipsVectors reports whether the definition makes Finalist.Estimate the score of a row.
func (x *Index) SkipsVectors() bool { return x.directory.SkipsVectors }

// beginRead keeps the memory that the index refers to from being reused, until Done is called on the result.
func (x *Index) beginRead() (*sync.WaitGroup, error) {
	x.readerMutex.Lock()
	defer x.readerMutex.Unlock()
	if x.isClosed {
		return nil, ErrClosed
	}
	x.readers.Add(1)
	return x.readers, nil
}

// waitForReaders returns once the reads that began before have ended. Calls must not overlap.
func (x *Index) waitForReaders() {
	x.readerMutex.Lock()
	earlier := x.readers
	x.readers = new(sync.WaitGroup)
	x.readerMutex.Unlock()
	earlier.Wait()
}

// EncodedRow is a vector in the form of one Index. The zero value is ready for Index.EncodeRow.
type EncodedRow struct {
	codes   []int8
	state   rowState
	entries [rowCopyCount]entry
	// sketch is relative to group.
	sketch entry
	group  uint32
}

// EncodeRow sets encoded from a finite vector of the index's dimension. It does most of the work of an insert, and
// takes no lock meanwhile.
func (x *Index) EncodeRow(vector []float32, encoded *EncodedRow) error {
	readers, err := x.beginRead()
	if err != nil {
		return err
	}
	defer readers.Done()
	s := x.searchers.Get().(*searcher)
	defer x.searchers.Put(s)
	d := x.directory
	weight := d.computeRowWeight(s.probe.setVector(vector))
	encoded.codes = resizeSlice(encoded.codes, len(s.probe.unit))
	quantizeValues(encoded.codes, s.probe.unit, math.MaxInt8)
	// A query with the same vector has the same route, so it finds the row in its first list.
	s.begin(spillCandidateCount)
	lists := assignLists(&s.probe, d.centroids, s.lists[:min(spillCandidateCount, len(s.lists))], rowCopyCount)
	encoded.state = rowState{lists: lists, weight: weight, isPresent: true}
	s.probe.setCodes(encoded.codes)
	for i, cosine := range s.probe.scoreRows(d.centroids, encoded.state.lists.getLists()) {
		encoded.entries[i].encode(s.coordinates, d.getCoordinates(lists[i]), cosine, weight)
	}
	groupScore := slices.Max(s.groupScores)
	encoded.group = uint32(slices.Index(s.groupScores, groupScore))
	encoded.sketch.encode(s.coordinates, d.getGroupCoordinates(encoded.group), float32(groupScore)/capUnit, weight)
	return nil
}

// AddRow adds a result of x.EncodeRow as row, which must be absent. An error leaves it absent.
func (x *Index) AddRow(row uint32, encoded *EncodedRow) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	count := int(row) + 1
	err := errors.Join(x.codes.Grow(count), x.sketches.Grow(count), x.states.Grow(count), x.lists.reserveBlocks(rowCopyCount))
	if err != nil {
		return err
	}
	copy(x.codes.GetRow(row), encoded.codes)
	encoded.sketch.storeSketch(x.sketches.GetRow(row), encoded.group)
	*x.getState(row) = encoded.state
	for i, list := range encoded.state.lists.getLists() {
		x.lists.addEntry(list, &encoded.entries[i], row)
	}
	x.rowCount.Add(1)
	return nil
}

func (x *Index) getState(row uint32) *rowState { return &x.states.GetRow(row)[0] }

// HasRow reports whether row is present.
func (x *Index) HasRow(row uint32) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return int(row) < x.states.CountRows() && x.getState(row).isPresent
}

// Compact removes those of rows that are present, and returns once no search can read them. Their numbers may then be
// used again, unless there is an error. It also makes the blocks of each list adjacent, which lets the hardware
// prefetch them. It copies every entry, and must not run beside itself or StopReads.
func (x *Index) Compact(ctx context.Context, rows []uint32) error {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row uint32) bool { return !x.HasRow(row) })
	isRemoved := make([]uint64, x.states.CountRows()/64+1)
	for _, row := range rows {
		isRemoved[row/64] |= 1 << (row % 64)
	}
	isKept := func(row uint32) bool { return int(row/64) >= len(isRemoved) || isRemoved[row/64]>>(row%64)&1 == 0 }
	x.mutex.Lock()
	x.lists.beginRewrite()
	x.mutex.Unlock()
	for list := range uint32(len(x.lists.heads)) {
		x.mutex.Lock()
		err := x.lists.rewriteList(list, isKept)
		x.mutex.Unlock()
		if err == nil && list%rewriteBatchLists == 0 {
			err = yieldProcessor(ctx)
		}
		if err != nil {
			return err
		}
	}
	x.waitForReaders()
	x.lists.releaseOldBlocks()
	for _, row := range rows {
		x.mutex.Lock()
		x.getState(row).isPresent = false
		x.mutex.Unlock()
	}
	x.rowCount.Add(-int64(len(rows)))
	return nil
}

// CountBytes returns the memory of the index.
func (x *Index) CountBytes() int {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.directory.countBytes() + x.codes.CountBytes() + x.sketches.CountBytes() + x.states.CountBytes() +
		x.lists.blocks.CountBytes()
}

// StopReads waits for the running calls of Search and EncodeRow. Later ones fail with ErrClosed.
func (x *Index) StopReads() {
	x.readerMutex.Lock()
	x.isClosed = true
	x.readerMutex.Unlock()
	x.waitForReaders()
}

// Release frees all memory, after StopReads and the last call of any other method.
func (x *Index) Release() {
	x.directory.release()
	x.codes.Release()
	x.sketches.Release()
	x.states.Release()
	x.lists.release()
}
