package executor

import (
	"slices"
	"time"
	"unsafe"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wire"
)

// queryKind says which part of a read a query serves.
type queryKind uint8

const (
	featureQuery queryKind = iota
	walkQuery
	filterWalkQuery
	searchQuery
	bodyQuery
	queryKindCount
)

// A batch is closed at these sizes, which bounds the time for which one message occupies a replica.
const (
	maxBatchBytes    = 1 << 20
	maxBatchLookups  = 1024
	maxBatchSearches = 64
	maxFreeBatches   = 256
)

const maxPrefetchedReads = 32

type query struct {
	read *Read
	// attempt is 0 once the query is answered.
	attempt uint64
	kind    queryKind
	// index identifies the query among those of its kind.
	index int32
	// failure is the most telling error of the replicas that have refused the query.
	failure *apierror.Error
}

func (q *query) isLive() bool { return q.attempt != 0 && q.read.attempt == q.attempt }

// batch is one StoreReadRequest and the queries in it. It goes to further replicas unchanged.
type batch struct {
	shard   *shard
	id      uint64
	message []byte
	// queries holds the lookups and the searches, each in message order.
	queries    [2][]query
	deliveries []delivery
	// linkFailure is the latest failure of a whole delivery.
	linkFailure error
	// available is the highest durable generation among the replicas that have answered.
	available uint64
	// retryAt is set while the batch waits to try every replica again.
	retryAt  time.Duration
	isUrgent bool
}

// The indexes of batch.queries.
const lookups, searches = 0, 1

// delivery records that a batch was sent to a replica.
type delivery struct {
	replica   *replica
	sentAt    time.Duration
	isPending bool
}

func (b *batch) findDelivery(r *replica) *delivery {
	for i := range b.deliveries {
		if b.deliveries[i].replica == r {
			return &b.deliveries[i]
		}
	}
	return nil
}

// listLiveQueries yields the queries that are unanswered and still needed.
func (b *batch) listLiveQueries(yield func(*query) bool) {
	for _, queries := range b.queries {
		for i := range queries {
			if queries[i].isLive() && !yield(&queries[i]) {
				return
			}
		}
	}
}

// prefetchReads overlaps the cache misses of the reads that a response advances. They were last touched a round
// ago, often on another core.
func (b *batch) prefetchReads() {
	for _, queries := range b.queries {
		for _, q := range queries[:min(len(queries), maxPrefetchedReads)] {
			prefetchValue(q.read)
		}
	}
}

func (b *batch) hasLiveQuery() bool {
	for range b.listLiveQueries {
		return true
	}
	return false
}

// addQuery registers a query in the shard's pending batch, to whose message the caller appends it.
func (e *Executor) addQuery(s *shard, list int, read *Read, kind queryKind, index int) *batch {
	b := s.pending
	if b == nil || len(b.message) >= maxBatchBytes || len(b.queries[lookups]) >= maxBatchLookups || len(b.queries[searches]) >= maxBatchSearches {
		if b == nil {
			e.pendingShards = append(e.pendingShards, s)
		} else {
			b.retryAt = e.now // sendPendingBatches sends it
			e.addSentBatch(b)
		}
		b = e.newBatch(s)
		s.pending = b
	}
	b.queries[list] = append(b.queries[list], query{read: read, attempt: read.attempt, kind: kind, index: int32(index)})
	read.pendingCounts[kind]++
	if e.isResponseLate || kind == searchQuery && len(read.collectors) > 0 || kind == bodyQuery && read.pendingCounts[walkQuery] == 0 {
		e.markUrgent(b)
	}
	if span := &read.StoreSpans[s.store]; span.Start == 0 {
		span.Start = e.now
	}
	return b
}

func (e *Executor) addLookup(store int, read *Read, kind queryKind, index int, lookup *wire.Lookup) {
	b := e.addQuery(e.getKeyShard(store, lookup.Key), lookups, read, kind, index)
	b.message = wire.AppendLookup(b.message, read.Generation, lookup)
}

// getBytes returns the bytes of text, which must not be modified.
func getBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

func (e *Executor) newBatch(s *shard) *batch {
	var b *batch
	if count := len(e.freeBatches); count > 0 {
		b, e.freeBatches = e.freeBatches[count-1], e.freeBatches[:count-1]
	} else {
		b = new(batch)
	}
	e.lastBatchID++
	b.shard, b.id, b.message = s, e.lastBatchID, wire.AppendVarint(b.message, wire.StoreMessageID, e.lastBatchID)
	return b
}

func (e *Executor) addSentBatch(b *batch) {
	b.shard.sent = append(b.shard.sent, b)
	e.sentBatchCount++
}

// freeBatch recycles a batch that is in no list.
func (e *Executor) freeBatch(b *batch) {
	clear(b.queries[lookups])
	clear(b.queries[searches])
	clear(b.deliveries)
	*b = batch{
		message: wire.Recycle(b.message, 64<<10), deliveries: b.deliveries[:0],
		queries: [2][]query{b.queries[lookups][:0], b.queries[searches][:0]},
	}
	if len(e.freeBatches) < maxFreeBatches {
		e.freeBatches = append(e.freeBatches, b)
	}
}

// sendPendingBatches sends the selected pending batches.
func (e *Executor) sendPendingBatches(isSelected func(*batch) bool) {
	e.pendingShards = slices.DeleteFunc(e.pendingShards, func(s *shard) bool {
		if !isSelected(s.pending) {
			return false
		}
		s.pending.retryAt = e.now
		e.addSentBatch(s.pending)
		s.pending = nil
		e.updateBatches(s, e.sendIfDue)
		return true
	})
}
