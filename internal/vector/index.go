package vector

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// ErrClosed reports a call on a closed index or shard.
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

// Index holds the rows of any number of shards. It is safe for concurrent use. A search must
// name a generation whose Insert and Delete calls have all returned in the shards that it covers.
type Index struct {
	space
	records  *recordTable
	passes   sync.Pool
	searches sync.Pool
	scanners sync.Pool
	// weakShare holds the float64 bits of a moving average of the share of queries that are weak (see search.isWeak).
	weakShare atomic.Uint64

	// tailScanBudget is the time in ns that searches may still spend on tails before a minor merge is due.
	tailScanBudget atomic.Int64
	// lastSearchTime is the time in ns from startTime to the last call of Search.
	lastSearchTime atomic.Int64
	startTime      time.Time
	forcedLayout   layoutKind

	// The next two fields are written under both mutexes, so that a search never waits for an insert.
	viewMutex sync.Mutex
	view      view
	isClosed  bool

	mutex sync.Mutex
	// openTail is the last of view.segments if that accepts rows.
	openTail  *segment
	insertion operand
	// shards has the open shards.
	shards      []*Shard
	lastShardID uint32
	// expiredRecords have expired, and still hold their payloads. The first mergingExpiredCount
	// had when the running merge began, which frees those payloads whether or not it drops the rows.
	expiredRecords      []RecordID
	mergingExpiredCount int
	// changeCount counts the inserts, deletes and expiries since the last full merge began.
	changeCount int
	// mergeError is the failure of the last merge, which refuses inserts until one succeeds.
	mergeError error
	// lastBulkInsert is the time at which the last reserved bulk insert is due.
	lastBulkInsert time.Time

	// mergeMutex serializes merges and guards training and spareMemory.
	mergeMutex   sync.Mutex
	training     trainingRecord
	spareMemory  offheap.Pool
	mergeRequest chan struct{}
	// awaitedMerges carries a channel of each caller of WaitForMerge, which the merger closes. mergeWaiterCount counts those callers.
	awaitedMerges    chan chan struct{}
	mergeWaiterCount atomic.Int32
	// mergeHelperTime is the time in ns that goroutines beside the merger have spent on merges.
	mergeHelperTime atomic.Int64
	stopMerging     context.CancelFunc
	mergingStopped  <-chan struct{}
	merger          sync.WaitGroup
}

// view is a set of segments that holds every row once.
type view struct {
	// sorted is the live segment, then the young segment if there is one, then the superseded segments, the newest first.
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
		startTime:     time.Now(),
		mergeRequest:  make(chan struct{}, 1),
		awaitedMerges: make(chan chan struct{}),
	}
	x.lastSearchTime.Store(-int64(maxSearchAge))
	x.records, x.insertion = newRecordTable(x.width), x.newOperand()
	x.view = newView([]*sortedSegment{{anchors: &anchorSet{space: &x.space}}}, nil)
	x.passes.New = func() any { return &pass{index: x} }
	x.searches.New = func() any { return x.newSearch() }
	x.scanners.New = func() any { return x.newScanner() }
	ctx, cancel := context.WithCancel(context.Background())
	x.stopMerging = cancel
	x.mergingStopped = ctx.Done()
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

// obtainOpenTail returns a tail with room for a row. It needs x.mutex.
func (x *Index) obtainOpenTail() *segment {
	if x.openTail == nil || x.openTail.rowCount.Load() == tailCapacity {
		x.openTail = newTailSegment(x.stride, x.findHighestFloor())
		x.viewMutex.Lock()
		x.view.segments = append(x.view.segments, x.openTail)
		x.viewMutex.Unlock()
		x.requestMerge()
	}
	return x.openTail
}

func (x *Index) listShards() []*Shard {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Clone(x.shards)
}

// findHighestFloor needs x.mutex.
func (x *Index) findHighestFloor() (floor uint64) {
	for _, shard := range x.shards {
		floor = max(floor, shard.floor.Load())
	}
	return floor
}

// pinView returns the current segments. Until the view is released, no record or payload is reused that had not expired by then.
func (x *Index) pinView() (view, error) {
	x.viewMutex.Lock()
	defer x.viewMutex.Unlock()
	if x.isClosed {
		return view{}, ErrClosed
	}
	x.view.readers.Add(1)
	return x.view, nil
}

// countAllocatedBytes needs x.mutex.
func (x *Index) countAllocatedBytes() int {
	byteCount := x.records.countBytes() + len(x.view.getTails())*tailCapacity*x.stride
	for _, member := range x.view.sorted {
		byteCount += member.arena.Size()
	}
	return byteCount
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
	x.records.release()
}
