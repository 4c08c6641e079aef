package vector

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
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

// Options configures a RecordStore.
type Options struct {
	Dimension int
	Metric    Metric
	// Kernels defaults to the fastest set that the CPU supports. It never changes a result.
	Kernels *kernel.Set
	// SpillDirectory, if set, is where a large store keeps its float32 vectors and the codes of exact search, in nameless
	// files. The kernel caches them as far as memory allows.
	SpillDirectory string
}

// NewOptions returns the Options of a vector of the schema.
func NewOptions(described *genpinv1.VectorSchema) (Options, error) {
	switch described.Metric {
	case genpinv1.Metric_METRIC_COSINE:
		return Options{Dimension: int(described.Dimension), Metric: Cosine}, nil
	case genpinv1.Metric_METRIC_INNER_PRODUCT:
		return Options{Dimension: int(described.Dimension), Metric: InnerProduct}, nil
	}
	return Options{}, fmt.Errorf("%w: metric %v is not supported", ErrInvalidArgument, described.Metric)
}

// Index is the Searcher whose results are the exact top k.
type Index struct {
	space
	records  *RecordStore
	passes   sync.Pool
	searches sync.Pool
	scanners sync.Pool

	// approximates is immutable, and is replaced under RecordStore.mutex.
	approximates        atomic.Pointer[[]*ApproximateIndex]
	approximateSearches sync.Pool
	// maxTrainedRows is the live row count above which the layout is not trained again.
	maxTrainedRows atomic.Int64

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
	// changeCount counts the inserts, deletes and expiries since the last full merge began.
	changeCount int
	// mergeError is the failure of the last merge, which refuses inserts until one succeeds.
	mergeError error
	// lastBulkInsert is the time at which the last reserved bulk insert is due.
	lastBulkInsert time.Time

	// mergeMutex serializes merges and guards mergingExpiredCount, droppedRecords, training and spareMemory.
	mergeMutex sync.Mutex
	// mergingExpiredCount rows had expired when the running merge began. It frees their payloads whether or not it drops them.
	mergingExpiredCount int
	// droppedRecords are in no segment, but may be in an approximate index.
	droppedRecords []RecordID
	training       trainingRecord
	spareMemory    offheap.Pool
	mergeRequest   chan struct{}
	// awaitedMerges carries a channel of each caller of PrepareSearches, which the merger closes. mergeWaiterCount counts those callers.
	awaitedMerges    chan chan struct{}
	mergeWaiterCount atomic.Int32
	// mergeHelperTime is the time in ns that goroutines beside the merger have spent on merges.
	mergeHelperTime atomic.Int64
	stopMerging     context.CancelFunc
	mergingStopped  <-chan struct{}
	merger          sync.WaitGroup
}

var _ Searcher = (*Index)(nil)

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

// NewIndex attaches an Index to records, which must have no searcher and no shard yet. Closing records ends it.
func NewIndex(records *RecordStore) *Index {
	x := &Index{
		space:         records.space,
		records:       records,
		startTime:     time.Now(),
		mergeRequest:  make(chan struct{}, 1),
		awaitedMerges: make(chan chan struct{}),
	}
	x.lastSearchTime.Store(-int64(maxSearchAge))
	x.insertion = x.newOperand()
	x.view = newView([]*sortedSegment{{anchors: &anchorSet{space: &x.space}}}, nil)
	x.passes.New = func() any { return &pass{index: x} }
	x.searches.New = func() any { return x.newSearch() }
	x.scanners.New = func() any { return x.newScanner() }
	x.approximateSearches.New = func() any { return new(approximateSearch) }
	x.ExpectApproximateSearches(false)
	x.approximates.Store(new([]*ApproximateIndex))
	ctx, cancel := context.WithCancel(context.Background())
	x.stopMerging = cancel
	x.mergingStopped = ctx.Done()
	records.attachSearcher(x)
	x.merger.Go(func() { x.runMerger(ctx) })
	return x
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

// admitRecord implements recordObserver.
func (x *Index) admitRecord() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.mergeError
}

// addRecord implements recordObserver.
func (x *Index) addRecord(record RecordID, labels [][]byte, properties []byte, encoded *encodedVector) error {
	// An approximate search may read the codes of any row of a segment, so those come first.
	entryError := x.addEntries(record, encoded)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.openTail == nil || x.openTail.rowCount.Load() == tailCapacity {
		x.openTail = newTailSegment(x.stride, findHighestFloor(x.records.shards))
		x.viewMutex.Lock()
		x.view.segments = append(x.view.segments, x.openTail)
		x.viewMutex.Unlock()
		x.requestMerge()
	}
	header := x.records.getHeader(record)
	x.insertion.prepare(x.kernels, x.records.getVector(record), math.MaxInt8)
	x.openTail.appendRow(record, header.created, &x.insertion, x.computeRowScale(&x.insertion), labels, properties)
	x.recordChanges(1)
	return entryError
}

// noteChanges implements recordObserver.
func (x *Index) noteChanges(count int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.recordChanges(count)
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

// countBytes implements recordObserver.
func (x *Index) countBytes() int {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	byteCount := len(x.view.getTails()) * tailCapacity * x.stride
	for _, approximate := range x.listApproximates() {
		byteCount += approximate.rows.CountBytes()
	}
	for _, member := range x.view.sorted {
		byteCount += member.arena.Size()
	}
	return byteCount
}

// close implements recordObserver.
func (x *Index) close() {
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
	for _, approximate := range x.listApproximates() {
		approximate.Close()
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	releaseSegments(x.view.sorted)
	x.spareMemory.Trim(0)
}
