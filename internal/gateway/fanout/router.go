// Package fanout carries a gateway's queries to store hosts: it chooses a replica, batches, hedges and retries.
// It does no I/O and reads no clock, and knows nothing of a query but its encoding and the caller's tag.
//
// Invariants:
//   - A query gets at most one result, and none once its tag is no longer live.
//   - While its tag is live, a query is in a batch, waits for a retry, or is being reported as failed.
//   - Handlers may add queries and end tags, but must not call other methods of the Router.
package fanout

import (
	"cmp"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/storewire"
)

// Link is a stream of encoded messages to one node. It connects when it has something to send.
type Link interface {
	// Send queues a copy of message, and does not block.
	Send(message []byte)
	// IsReceiving reports whether bytes have arrived lately, which may be part of a large response.
	IsReceiving() bool
	Close()
}

// ConnectFunc returns a Link to a streaming method of a node. Until it is closed, the link calls receive with each
// response, which receive does not retain, and with an error after it has discarded messages. Send never calls receive.
type ConnectFunc func(name, address, method string, receive func(response []byte, err error)) Link

// Tag identifies a query to the caller.
type Tag interface {
	// IsLive reports whether the result is still needed. Once false, it stays false.
	IsLive() bool
	// GetStartTime returns when the read arrived.
	GetStartTime() time.Duration
	// GetDeadline returns when the read ends at the latest.
	GetDeadline() time.Duration
	// HasHeavySearch reports whether the read's searches would delay the others of a batch.
	HasHeavySearch() bool
}

// Handler receives the outcomes of live queries.
type Handler[T Tag] interface {
	// Prefetch announces that a result for tag follows shortly, live or not.
	Prefetch(tag T)
	// AdmitHeader precedes each result. It returns why a host's answer from a history, which is 0 if the host names none,
	// does not count for tag, or nil.
	AdmitHeader(tag T, historyID uint64, schemas storewire.GenerationSchemas) error
	// HandleResult receives a result without an error, which it must not retain.
	HandleResult(tag T, result []byte, source Source)
	// HandleFailure reports that no replica has answered. If the tag stays live, the query is retried.
	HandleFailure(tag T, failure Failure)
	// HandleDelay reports, repeatedly, that a query is overdue.
	HandleDelay(tag T, delay Delay)
	// HandleRouteChange reports that the query's hosts do not answer it, and that its shards have other routes.
	// It must end the tag, and may add the query again.
	HandleRouteChange(tag T)
}

// Source names the shard that a query is for, or the first of several.
type Source struct {
	Store genpinv1.Store
	Shard int
}

// Failure describes why a query has no result.
type Failure struct {
	// Err names a store and a shard.
	Err *apierror.Error
	// Available is the newest generation that a lagging replica could serve, or 0.
	Available uint64
	// MayRecover is set while a retry is worthwhile: a replica may be milliseconds behind, or about to reconnect.
	MayRecover bool
	// IsBusy is set by FailQueries if nothing is wrong with the shard, except that it has not answered yet.
	IsBusy bool
	// Store and Shard are set by FailQueries.
	Store genpinv1.Store
	Shard int
	// RoundTrip is set by FailQueries to the lowest mean round trip of the shard's working replicas, or 0.
	RoundTrip time.Duration
}

// Delay describes an overdue query.
type Delay struct {
	Source Source
	// Available is as in Failure.
	Available uint64
	// IsStalled is set if no replica is working on anything, as opposed to being busy.
	IsStalled bool
	// IsRemote is set if the replicas at the gateway's site have refused the query, which now goes to another site.
	IsRemote bool
}

// Statistics count until the caller resets them. Each array is indexed like cluster.StoreKinds.
type Statistics struct {
	MessageCounts [StoreCount]int
	HedgeCounts   [StoreCount]int
}

// Router holds the routes and the unanswered queries. Its times are durations on one monotonic clock.
type Router[T Tag] struct {
	Statistics Statistics

	connect ConnectFunc
	handler Handler[T]
	now     time.Duration
	// checkedAt is the time of the previous CheckQueries. Silence is measured up to it, so that after a pause of this
	// process the responses that have arrived meanwhile are read before any host is judged.
	checkedAt time.Duration

	stores [StoreCount]store[T]
	hosts  []*host[T]
	// unsent holds the batches that wait for a round.
	unsent      []*batch[T]
	retries     []*query[T]
	lastBatchID uint64
	// probeTurn and suspectTurn are the indexes in hosts at which the next CheckHosts begins.
	probeTurn   int
	suspectTurn int
	// queriedAt is when the latest query was added.
	queriedAt time.Duration
	// site is the gateway's, or "". configuredSites has that of each host in the cluster file.
	site            string
	configuredSites map[string]string
	remoteShare     remoteShare

	freeQueries []*query[T]
	freeBatches []*batch[T]
	// schemas is that of the response that is being applied.
	schemas storewire.GenerationSchemas
	// postponed is a buffer of splitPostponed.
	postponed []int
}

// NewRouter starts with the replicas of the cluster file, until ApplyRoutes lists others.
func NewRouter[T Tag](config *cluster.Config, connect ConnectFunc, handler Handler[T], now time.Duration) *Router[T] {
	r := &Router[T]{connect: connect, handler: handler, now: now, checkedAt: now, configuredSites: map[string]string{}}
	for index, kind := range cluster.StoreKinds {
		specification := config.GetStore(kind)
		s := &r.stores[index]
		s.id = genpinv1.Store(index + 1)
		s.routes = make([][]route[T], specification.ShardCount)
		s.canRunWalks = specification.Engine != cluster.EnginePostgres
		for _, node := range specification.Replicas {
			r.configuredSites[node.Name] = node.Site
			for _, shard := range node.Shards {
				s.routes[shard] = append(s.routes[shard], route[T]{host: r.findOrAddHost(s.id, node.Name, node.Address, node.Site)})
			}
		}
		s.buildGroups()
	}
	return r
}

// SetTime advances the clock. It precedes every other call, including those of the links.
func (r *Router[T]) SetTime(now time.Duration) { r.now = now }

// GetSendTime returns the earliest time at which a batch may leave, if there is one.
func (r *Router[T]) GetSendTime() (dueAt time.Duration, exists bool) {
	for index, b := range r.unsent {
		if index == 0 || b.getSendTime() < dueAt {
			dueAt = b.getSendTime()
		}
	}
	return dueAt, len(r.unsent) > 0
}

// SendClosedBatches sends the batches that take no further queries, and so gain nothing by waiting.
func (r *Router[T]) SendClosedBatches() {
	r.sendBatches(func(b *batch[T]) bool { return b.host.open != b && b.host.openHeavy != b })
}

// FindUrgentStore returns the store of the batch that has the least slack, among those whose links are free. The priority
// is when that batch had to leave for its oldest read to be answered at once, so the lowest value is the most urgent.
func (r *Router[T]) FindUrgentStore() (id genpinv1.Store, priority time.Duration, exists bool) {
	for _, b := range r.unsent {
		if r.now >= b.getSendTime() && (!exists || b.getPriority() < priority) {
			id = b.host.store
			priority = b.getPriority()
			exists = true
		}
	}
	return id, priority, exists
}

// SendRound sends the batches of a store whose links are free, and returns their number. They leave together because a
// read's next round needs the results of all of them.
func (r *Router[T]) SendRound(id genpinv1.Store) (messageCount int) {
	return r.sendBatches(func(b *batch[T]) bool { return b.host.store == id && r.now >= b.getSendTime() })
}

func (r *Router[T]) sendBatches(isSelected func(*batch[T]) bool) (messageCount int) {
	r.unsent = slices.DeleteFunc(r.unsent, func(b *batch[T]) bool {
		if !isSelected(b) {
			return false
		}
		r.sendBatch(b)
		messageCount++
		return true
	})
	return messageCount
}

// CloseBatches makes later queries start new batches, and the present ones leave with SendClosedBatches.
func (r *Router[T]) CloseBatches() {
	for _, h := range r.hosts {
		h.open = nil
		h.openHeavy = nil
	}
}

// FailQueries reports a final failure, which names the shard, for each unanswered query that isSelected. The first
// failure ends a read, so the shards that have failed precede those that are only busy, and older batches newer ones.
func (r *Router[T]) FailQueries(isSelected func(T) bool) {
	queries := slices.Clone(r.retries)
	var batches []*batch[T]
	for _, h := range r.hosts {
		batches = append(batches, h.sent...)
	}
	slices.SortStableFunc(batches, func(a, b *batch[T]) int { return cmp.Compare(a.sentAt, b.sentAt) })
	for _, b := range append(batches, r.unsent...) {
		queries = slices.AppendSeq(queries, b.listQueries)
	}
	queries = slices.DeleteFunc(queries, func(q *query[T]) bool { return !q.isLive() || !isSelected(q.tag) })
	for _, isBusy := range []bool{false, true} {
		for _, q := range queries {
			if q.isLive() && isBusy == (q.refusal == nil && q.linkFailure == nil && !q.group.isStalled(r.checkedAt)) {
				failure := q.describeFailure(errDeadline)
				failure.IsBusy, failure.Store, failure.Shard, failure.RoundTrip = isBusy, q.group.store, q.shard, q.group.getFastestRoundTrip()
				r.handler.HandleFailure(q.tag, failure)
			}
		}
	}
}

// Close closes every link.
func (r *Router[T]) Close() {
	for _, h := range r.hosts {
		h.link.Close()
	}
}
