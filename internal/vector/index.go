package vector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/offheap"
	"github.com/bilmora/genpin/internal/vector/kernel"
)

// Metric selects the score.
type Metric int

// The metrics.
const (
	Cosine Metric = iota + 1
	InnerProduct
)

// MaxDimension is the largest dimension for which the integer sums cannot overflow with a wide margin.
const MaxDimension = 4096

var (
	// ErrBelowFloor reports a read at a generation below the floor that was passed to Collect.
	ErrBelowFloor = errors.New("vector: generation is below the collection floor")
	// ErrClosed reports a call on a closed index.
	ErrClosed = errors.New("vector: index is closed")
	// ErrInvalidArgument is wrapped by the errors that name a bad vector, k or option.
	ErrInvalidArgument = errors.New("invalid argument")
)

// Options configures an Index.
type Options struct {
	Dimension int
	Metric    Metric
	// Kernels defaults to the fastest set that the CPU supports. It never changes a result.
	Kernels *kernel.Set
}

// Row is a version of a document.
type Row struct {
	ID     []byte
	Vector []float32
	Labels [][]byte
	// Payload is returned with a hit on request.
	Payload []byte
	// Created is the first generation at which the row is visible.
	Created uint64
}

// Statistics describes the contents of an Index.
type Statistics struct {
	LiveRowCount int
	// HistoryRowCount is the number of deleted rows that are visible at or above the floor.
	HistoryRowCount int
	// LivePayloadBytes and HistoryPayloadBytes are the payload sizes of those rows.
	LivePayloadBytes, HistoryPayloadBytes int
	// AllocatedBytes excludes the label postings.
	AllocatedBytes int
}

// Index is safe for concurrent use. A search must name a generation whose
// Insert and Delete calls have all returned.
type Index struct {
	space
	slots    *slotTable
	searches sync.Pool
	scanners sync.Pool
	// weakShare holds the float64 bits of a moving average of the share of queries that are weak (see search.isWeak).
	weakShare atomic.Uint64

	// The next three fields are written under both mutexes, so that a search never waits for an insert.
	viewMutex sync.Mutex
	view      view
	floor     uint64
	isClosed  bool

	mutex sync.Mutex
	// openTail is the last of view.segments if that accepts rows.
	openTail   *segment
	insertion  operand
	statistics Statistics
	// deletions describes the rows that were deleted above the floor.
	deletions          []deletion
	areDeletionsSorted bool
	// expiredSlots have left deletions, and still hold their payloads. The first mergingExpiredCount
	// had when the running merge began, which frees those payloads whether or not it drops the rows.
	expiredSlots        []Slot
	mergingExpiredCount int
	// changeCount counts the inserts, deletes and expiries since the last full merge began.
	changeCount int
	// mergeError is the failure of the last merge, which refuses inserts until one succeeds.
	mergeError error

	// mergeMutex serializes merges and guards training and spareMemory.
	mergeMutex   sync.Mutex
	training     trainingRecord
	spareMemory  offheap.Pool
	mergeRequest chan struct{}
	stopMerging  context.CancelFunc
	merger       sync.WaitGroup
}

type deletion struct {
	generation   uint64
	payloadBytes uint32
	slot         Slot
}

// view is a set of segments that holds every row once.
type view struct {
	// sorted is the live segment, then the young segment if there is one, then the history segments, the newest first.
	sorted []*sortedSegment
	// segments is sorted, followed by the tails.
	segments []*segment
	// readers counts the pins of the views between two merges.
	readers *sync.WaitGroup
}

func newView(sorted []*sortedSegment, tails []*segment) view {
	return view{sorted: sorted, segments: listSegments(sorted, tails), readers: new(sync.WaitGroup)}
}

func (v view) getLive() *sortedSegment { return v.sorted[0] }

func (v view) getTails() []*segment { return v.segments[len(v.sorted):] }

// release ends the use of a view that pinView returned.
func (v view) release() { v.readers.Done() }

// NewIndex returns an empty index, which the caller must close.
func NewIndex(options Options) (*Index, error) {
	if options.Dimension < 1 || options.Dimension > MaxDimension {
		return nil, fmt.Errorf("%w: dimension %d is outside 1..%d", ErrInvalidArgument, options.Dimension, MaxDimension)
	}
	if options.Metric != Cosine && options.Metric != InnerProduct {
		return nil, fmt.Errorf("%w: metric %d is unknown", ErrInvalidArgument, options.Metric)
	}
	if options.Kernels == nil {
		options.Kernels = kernel.Supported()[0]
	}
	x := &Index{
		space: space{
			dimension: options.Dimension, metric: options.Metric, kernels: options.Kernels,
			width: kernel.RoundUp(options.Dimension, kernel.ExactWidth), stride: kernel.Stride(options.Dimension),
			signBytes: kernel.SignBytes(options.Dimension),
		},
		mergeRequest: make(chan struct{}, 1),
	}
	x.slots, x.insertion = newSlotTable(x.width), x.newOperand()
	x.view = newView([]*sortedSegment{{anchors: &anchorSet{space: &x.space}}}, nil)
	x.searches.New = func() any { return x.newSearch() }
	x.scanners.New = func() any { return x.newScanner() }
	ctx, cancel := context.WithCancel(context.Background())
	x.stopMerging = cancel
	x.merger.Go(func() { x.runMerger(ctx) })
	return x, nil
}

func (s *space) validateVector(vector []float32) error {
	if len(vector) != s.dimension {
		return fmt.Errorf("%w: vector has %d elements, expected %d", ErrInvalidArgument, len(vector), s.dimension)
	}
	for i, value := range vector {
		if !(value >= -math.MaxFloat32 && value <= math.MaxFloat32) {
			return fmt.Errorf("%w: vector[%d] is %v, expected a finite number", ErrInvalidArgument, i, value)
		}
	}
	return nil
}

// Insert adds a live row. It retains no memory of row.
func (x *Index) Insert(row Row) (Slot, error) {
	if err := x.validateVector(row.Vector); err != nil {
		return 0, err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isClosed {
		return 0, ErrClosed
	}
	if x.mergeError != nil {
		return 0, x.mergeError
	}
	slot, err := x.slots.allocate(row.ID, row.Payload)
	if err != nil {
		return 0, err
	}
	header := x.slots.getHeader(slot)
	stored := x.slots.getVector(header)
	copy(stored, row.Vector)
	x.insertion.prepare(x.kernels, stored, math.MaxInt8)
	header.created, header.norm = row.Created, x.insertion.norm
	header.deleted.Store(notDeleted)

	if x.openTail == nil || x.openTail.rowCount.Load() == tailCapacity {
		x.openTail = newTailSegment(x.stride, x.floor)
		x.viewMutex.Lock()
		x.view.segments = append(x.view.segments, x.openTail)
		x.viewMutex.Unlock()
		x.requestMerge()
	}
	x.openTail.appendRow(slot, row.Created, &x.insertion, x.computeRowScale(&x.insertion), row.Labels)
	x.statistics.LiveRowCount++
	x.statistics.LivePayloadBytes += len(row.Payload)
	x.recordChanges(1)
	return slot, nil
}

// Delete makes the live row in slot invisible from generation on. If that is
// the generation that created it, the row is never visible.
func (x *Index) Delete(slot Slot, generation uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isClosed {
		return
	}
	header := x.slots.getHeader(slot)
	header.deleted.Store(generation)
	payloadBytes := int(header.blockLength - header.idLength)
	x.statistics.LiveRowCount--
	x.statistics.LivePayloadBytes -= payloadBytes
	if generation > max(header.created, x.floor) {
		if count := len(x.deletions); count > 0 && generation < x.deletions[count-1].generation {
			x.areDeletionsSorted = false
		}
		x.deletions = append(x.deletions, deletion{generation, uint32(payloadBytes), slot})
		x.statistics.HistoryPayloadBytes += payloadBytes
	}
	x.recordChanges(1)
}

// Collect raises the floor. Rows that are invisible at and above it are reclaimed in the background.
func (x *Index) Collect(floor uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.viewMutex.Lock()
	x.floor = max(x.floor, floor)
	x.viewMutex.Unlock()
	if !x.areDeletionsSorted {
		slices.SortFunc(x.deletions, func(a, b deletion) int { return cmp.Compare(a.generation, b.generation) })
		x.areDeletionsSorted = true
	}
	expiredCount := 0
	for expiredCount < len(x.deletions) && x.deletions[expiredCount].generation <= x.floor {
		x.statistics.HistoryPayloadBytes -= int(x.deletions[expiredCount].payloadBytes)
		x.expiredSlots = append(x.expiredSlots, x.deletions[expiredCount].slot)
		expiredCount++
	}
	x.deletions = x.deletions[expiredCount:]
	x.recordChanges(expiredCount)
}

// pinView returns the current segments and floor. Until the view is released,
// no slot that is visible at or above that floor is reused.
func (x *Index) pinView() (view, uint64, error) {
	x.viewMutex.Lock()
	defer x.viewMutex.Unlock()
	if x.isClosed {
		return view{}, 0, ErrClosed
	}
	x.view.readers.Add(1)
	return x.view, x.floor, nil
}

// ReadRow calls read with the payload and vector of a row that is visible at
// generation or later. They are valid only during the call.
func (x *Index) ReadRow(slot Slot, generation uint64, read func(payload []byte, vector []float32)) error {
	pinned, floor, err := x.pinView()
	if err != nil {
		return err
	}
	defer pinned.release()
	if generation < floor {
		return ErrBelowFloor
	}
	header := x.slots.getHeader(slot)
	read(x.slots.getBlock(header)[header.idLength:], x.slots.getVector(header)[:x.dimension])
	return nil
}

// GetStatistics returns the current counters.
func (x *Index) GetStatistics() Statistics {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	statistics := x.statistics
	statistics.HistoryRowCount = len(x.deletions)
	statistics.AllocatedBytes = x.slots.countBytes() + len(x.view.getTails())*tailCapacity*x.stride
	for _, member := range x.view.sorted {
		statistics.AllocatedBytes += member.arena.Size()
	}
	return statistics
}

// Close waits for the running calls and frees all memory. It is idempotent.
func (x *Index) Close() {
	x.mutex.Lock()
	x.viewMutex.Lock()
	x.isClosed = true
	x.viewMutex.Unlock()
	x.mutex.Unlock()
	x.stopMerging()
	x.merger.Wait()
	x.mergeMutex.Lock()
	defer x.mergeMutex.Unlock()
	x.view.readers.Wait()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	releaseSegments(x.view.sorted)
	x.spareMemory.Trim(0)
	x.slots.release()
}
