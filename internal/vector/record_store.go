package vector

import (
	"fmt"
	"slices"
	"sync"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// reclaimBatchRecords is the number of records that reclaim frees while it holds RecordStore.mutex.
const reclaimBatchRecords = 256

// RecordStore owns the rows of any number of shards: their ids, lifetimes, payloads and float32 vectors. It cannot
// search. A Searcher attaches itself before the first insert, and holds only what it derives from the records.
// A RecordStore is safe for concurrent use.
//
// Invariants:
//   - A record never moves, and only its deleted generation changes, until its searcher passes it to reclaim.
//   - mutex is taken before any mutex of the searcher.
type RecordStore struct {
	*recordTable
	space space

	// The next two fields are written under both mutexes, so that a read never waits for an insert.
	readerMutex sync.Mutex
	// readers counts the calls of Shard.ReadRow that began after the last call of reclaim.
	readers  *sync.WaitGroup
	isClosed bool

	mutex    sync.Mutex
	searcher recordObserver
	// widened is scratch memory for the norm of an inserted vector.
	widened operand
	// shards has the open shards.
	shards      []*Shard
	lastShardID uint32
	// expiredRecords have expired, in this order, and still hold their payloads.
	expiredRecords []RecordID
}

func newSpace(options Options) (space, error) {
	if options.Dimension < 1 || options.Dimension > MaxDimension {
		return space{}, fmt.Errorf("%w: dimension %d is outside 1..%d", ErrInvalidArgument, options.Dimension, MaxDimension)
	}
	if options.Metric != Cosine && options.Metric != InnerProduct {
		return space{}, fmt.Errorf("%w: metric %d is unknown", ErrInvalidArgument, options.Metric)
	}
	if options.Kernels == nil {
		options.Kernels = kernel.Supported()[0]
	}
	return space{
		dimension: options.Dimension, metric: options.Metric, kernels: options.Kernels,
		width: kernel.RoundUp(options.Dimension, kernel.ExactWidth), stride: kernel.Stride(options.Dimension),
		signBytes: kernel.SignBytes(options.Dimension),
	}, nil
}

// NewRecordStore returns an empty store, which the caller must close.
func NewRecordStore(options Options) (*RecordStore, error) {
	space, err := newSpace(options)
	if err != nil {
		return nil, err
	}
	r := &RecordStore{space: space, readers: new(sync.WaitGroup)}
	r.recordTable = newRecordTable(r.space.width, options.SpillDirectory)
	r.widened = r.space.newOperand()
	return r, nil
}

// attachSearcher must be called once, before the first shard is created.
func (r *RecordStore) attachSearcher(searcher recordObserver) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.searcher != nil {
		panic("vector: the RecordStore already has a searcher")
	}
	r.searcher = searcher
}

func (r *RecordStore) listShards() []*Shard {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.shards)
}

func findHighestFloor(shards []*Shard) (floor uint64) {
	for _, shard := range shards {
		floor = max(floor, shard.floor.Load())
	}
	return floor
}

// beginRead keeps every payload that has not expired yet from being reused, until Done is called on the result.
func (r *RecordStore) beginRead() (*sync.WaitGroup, error) {
	r.readerMutex.Lock()
	defer r.readerMutex.Unlock()
	if r.isClosed {
		return nil, ErrClosed
	}
	r.readers.Add(1)
	return r.readers, nil
}

// countExpiredRecords returns an argument for reclaim.
func (r *RecordStore) countExpiredRecords() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.expiredRecords)
}

// reclaim frees the payloads of the records that had expired when countExpiredRecords returned expiredCount, and the
// whole of the expired records in dropped. The searcher calls it, one call at a time, once it no longer refers to
// dropped and every search that began before it read expiredCount or dropped those records has ended.
func (r *RecordStore) reclaim(expiredCount int, dropped []RecordID) {
	r.mutex.Lock()
	r.readerMutex.Lock()
	earlierReaders := r.readers
	r.readers = new(sync.WaitGroup)
	r.readerMutex.Unlock()
	expiredRecords := r.expiredRecords[:expiredCount]
	r.expiredRecords = slices.Clone(r.expiredRecords[expiredCount:])
	r.mutex.Unlock()
	earlierReaders.Wait()
	// Small batches keep inserts from waiting for the mutex.
	for batch := range slices.Chunk(slices.Concat(expiredRecords, dropped), reclaimBatchRecords) {
		r.mutex.Lock()
		r.freeBlocks(batch)
		r.mutex.Unlock()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// dropped may have a record that expired after expiredCount was read. The next call must not free the block of that
	// record's next row.
	r.expiredRecords = slices.DeleteFunc(r.expiredRecords, func(record RecordID) bool { return r.getHeader(record).block == 0 })
	r.freeRecords = append(r.freeRecords, dropped...)
}

// Close closes the searcher, waits for the running calls and frees all memory. It is idempotent.
func (r *RecordStore) Close() {
	r.mutex.Lock()
	r.readerMutex.Lock()
	r.isClosed = true
	r.readerMutex.Unlock()
	searcher := r.searcher
	r.mutex.Unlock()
	if searcher != nil {
		searcher.close()
	}
	// No call of reclaim is left that could replace readers.
	r.readers.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.release()
}
