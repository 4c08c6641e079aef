package fanout

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	// The delay of a query's retries doubles. At the shortest one, the reads of an outage would saturate the gateway.
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 80 * time.Millisecond
	// A batch is hedged after one timeout if its host is silent, and after slowTimeoutCount if the host answers others.
	// Hedging on age alone would double the load of a saturated store.
	slowTimeoutCount = 4

	maxFreeQueries      = 16384
	maxPooledQueryBytes = 32 << 10
)

// kind is the list of a StoreReadRequest that holds a query.
type kind uint8

const (
	lookupKind kind = iota
	searchKind
	walkKind
	kindCount
)

type query[T Tag] struct {
	tag   T
	kind  kind
	group *group[T]
	shard int
	// encoded is the query as a field of a StoreReadRequest.
	encoded []byte
	// resultBytes bounds the size of the result, if that is known.
	resultBytes int
	isAnswered  bool

	// pendingHosts have the query in a batch, and failedHosts have failed it since the last retry.
	pendingHosts []*host[T]
	failedHosts  []*host[T]
	// retryAt is set while the query is in Router.retries.
	retryAt    time.Duration
	retryDelay time.Duration

	// refusal is the most telling error of a replica, and linkFailure the latest failure of a whole batch.
	refusal     *apierror.Error
	linkFailure error
	available   uint64
	// outageErr is the outcome of a query that is not sent.
	outageErr *apierror.Error
}

func (q *query[T]) isLive() bool { return !q.isAnswered && q.tag.IsLive() }

func (q *query[T]) getSource() Source { return Source{Store: q.group.store, Shard: q.shard} }

// AddLookup adds a lookup at generation to an unsent batch.
func (r *Router[T]) AddLookup(tag T, id genpinv1.Store, generation uint64, lookup *storewire.Lookup) {
	g, shard := r.getStore(id).locateKey(lookup.Key)
	q := r.newQuery(tag, lookupKind, g, shard)
	q.encoded = storewire.AppendLookup(q.encoded, generation, lookup)
	q.resultBytes = lookup.ByteLimit
	r.submitQuery(q)
}

// CanRunWalk reports whether the hosts of a start node accept AddWalk.
func (r *Router[T]) CanRunWalk(startID []byte) bool {
	g, _ := r.getStore(genpinv1.Store_STORE_GRAPH).locateKey(startID)
	return g.findWalkGroup(r.now) != nil
}

// AddWalk adds an encoded HostWalk to an unsent batch. It follows CanRunWalk at once.
func (r *Router[T]) AddWalk(tag T, startID, walk []byte) {
	g, shard := r.getStore(genpinv1.Store_STORE_GRAPH).locateKey(startID)
	q := r.newQuery(tag, walkKind, g.findWalkGroup(r.now), shard)
	q.encoded = wire.AppendBytes(q.encoded, storewire.RequestWalks, walk)
	r.submitQuery(q)
}

// GetSearchShare returns an upper bound of the share of the document shards that one query of AddSearch covers.
func (r *Router[T]) GetSearchShare() float64 {
	s := r.getStore(genpinv1.Store_STORE_DOCUMENT)
	shardCount := 0
	for _, g := range s.coveringGroups {
		shardCount = max(shardCount, len(g.shards))
	}
	return float64(shardCount) / float64(len(s.routes))
}

// AddSearch adds an encoded SearchQuery without shards to an unsent batch. It returns the number of queries that cover
// the document store, each of which has its own outcome.
func (r *Router[T]) AddSearch(tag T, search []byte) (queryCount int) {
	s := r.getStore(genpinv1.Store_STORE_DOCUMENT)
	for index, covering := range s.coveringGroups {
		groups := s.coveringGroups[index : index+1]
		if covering.isBypassed(r.now) {
			groups = covering.parts
		}
		for _, g := range groups {
			q := r.newQuery(tag, searchKind, g, int(g.shards[0]))
			q.encoded = appendSearch(q.encoded, search, g.shards, s.splitCount)
			r.submitQuery(q)
		}
		queryCount += len(groups)
	}
	return queryCount
}

func appendSearch(encoded, search []byte, shards []uint32, splitCount uint32) []byte {
	encoded, start := wire.BeginLargeField(encoded, storewire.RequestSearches)
	encoded = append(encoded, search...)
	encoded = wire.AppendPacked(encoded, storewire.SearchShards, shards)
	if splitCount > 0 {
		// The tag has two bytes.
		encoded = protowire.AppendVarint(protowire.AppendTag(encoded, storewire.SearchSplitCount, protowire.VarintType), uint64(splitCount))
	}
	wire.EndLargeField(encoded, start)
	return encoded
}

func (r *Router[T]) newQuery(tag T, k kind, g *group[T], shard int) *query[T] {
	var q *query[T]
	if count := len(r.freeQueries); count > 0 {
		q = r.freeQueries[count-1]
		r.freeQueries = r.freeQueries[:count-1]
	} else {
		q = new(query[T])
	}
	q.tag = tag
	q.kind = k
	q.group = g
	q.shard = shard
	return q
}

// releaseQuery recycles q if nothing refers to it.
func (r *Router[T]) releaseQuery(q *query[T]) {
	if len(q.pendingHosts) > 0 || q.retryAt != 0 || len(r.freeQueries) == maxFreeQueries {
		return
	}
	*q = query[T]{
		encoded:      wire.Recycle(q.encoded, maxPooledQueryBytes),
		pendingHosts: q.pendingHosts,
		failedHosts:  q.failedHosts[:0],
	}
	r.freeQueries = append(r.freeQueries, q)
}

// submitQuery calls no handler. If no host takes q, the next CheckQueries reports that.
func (r *Router[T]) submitQuery(q *query[T]) {
	r.queriedAt = r.now
	q.outageErr = r.getStore(q.group.store).outages.findError(q.shard, r.now)
	if q.outageErr != nil || r.assignQuery(q, 0) == nil {
		r.scheduleRetry(q, 0)
	}
}

// assignQuery adds q to a batch of one more host, and returns that, or nil. pendingTime is as in chooseHost.
func (r *Router[T]) assignQuery(q *query[T], pendingTime time.Duration) *host[T] {
	h := q.chooseHost(r.now, pendingTime)
	if h != nil {
		q.pendingHosts = append(q.pendingHosts, h)
		r.addToBatch(h, q)
	}
	return h
}

func (r *Router[T]) scheduleRetry(q *query[T], delay time.Duration) {
	q.retryAt = r.now + delay
	r.retries = append(r.retries, q)
}

// detachQuery records that h no longer works on q. If q is still needed it tries another host, or reports the failure.
func (r *Router[T]) detachQuery(q *query[T], h *host[T]) {
	index := slices.Index(q.pendingHosts, h)
	q.pendingHosts = slices.Delete(q.pendingHosts, index, index+1)
	if q.isLive() {
		q.failedHosts = append(q.failedHosts, h)
		r.continueQuery(q)
	}
	r.releaseQuery(q)
}

// continueQuery makes sure that a host works on a live query, or else reports its failure.
func (r *Router[T]) continueQuery(q *query[T]) {
	if q.outageErr != nil {
		r.handler.HandleFailure(q.tag, Failure{Err: q.outageErr})
		return
	}
	if len(q.pendingHosts) > 0 {
		return
	}
	if h := r.assignQuery(q, 0); h != nil {
		if h.proximity == otherSite && q.available != 0 {
			r.handler.HandleDelay(q.tag, Delay{Source: q.getSource(), Available: q.available, IsRemote: true})
		}
		return
	}
	if q.group.canReroute() {
		r.rerouteQuery(q)
		return
	}
	failure := q.describeFailure(cmp.Or(q.linkFailure, q.group.findHostFailure(), errNoReplica))
	failure.MayRecover = !isFinal(failure.Err) && q.group.recordFailure(r.now)
	r.getStore(q.group.store).outages.recordFailure(q.shard, failure, r.now)
	r.handler.HandleFailure(q.tag, failure)
	if q.isLive() {
		q.retryDelay = min(max(2*q.retryDelay, minRetryDelay), maxRetryDelay)
		r.scheduleRetry(q, q.retryDelay)
	}
}

// findHostFailure returns why the link to some replica has ended, or nil.
func (g *group[T]) findHostFailure() error {
	for _, p := range g.replicas {
		if p.host.failure != nil {
			return p.host.failure
		}
	}
	return nil
}

// isFinal reports whether no replica will ever answer a query that all have refused with err.
func isFinal(err *apierror.Error) bool { return err.Reason == apierror.LeaseExpired }

// describeFailure uses cause if no replica has refused q.
func (q *query[T]) describeFailure(cause error) Failure {
	err := q.refusal
	if err == nil {
		err = apierror.New(apierror.StoreUnavailable, "%v", cause).WithShard(q.group.store, q.shard)
	}
	return Failure{Err: err, Available: q.available}
}

// recordRefusal notes the error of one host, whose response had the given durable generation.
func (r *Router[T]) recordRefusal(q *query[T], h *host[T], encodedError []byte, durable uint64) {
	var message genpinv1.Error
	refusal := apierror.New(apierror.StoreUnavailable, "replica %s: %v", h.name, errMalformed)
	if message.UnmarshalVT(encodedError) == nil {
		refusal = apierror.FromProto(&message)
	}
	if refusal.Reason == "" {
		refusal = apierror.New(apierror.StoreUnavailable, "replica %s: %s", h.name, refusal.Message)
	}
	if refusal.Metadata[apierror.KeyStore] == "" {
		refusal = refusal.WithShard(q.group.store, q.shard)
	}
	switch refusal.Reason {
	case apierror.InvalidArgument, apierror.LimitExceeded:
		// Every replica would refuse it.
		r.handler.HandleFailure(q.tag, Failure{Err: refusal})
	case apierror.StoreLagging:
		if available, err := strconv.ParseUint(refusal.Metadata[apierror.KeyAvailableGeneration], 10, 64); err == nil {
			durable = available
		}
		q.available = max(q.available, durable)
		q.refusal = refusal
		index := slices.IndexFunc(q.group.replicas, func(p replica[T]) bool { return p.host == h })
		q.group.replicas[index].laggingUntil = r.now + laggingPenalty
	default:
		// A replica that is catching up will serve the generation, so its error prevails.
		if q.refusal == nil || q.refusal.Reason != apierror.StoreLagging {
			q.refusal = refusal
		}
	}
}

// CheckQueries retries, hedges and replaces silent connections. The caller runs it about once a millisecond while it has
// queries, and before each CheckHosts.
func (r *Router[T]) CheckQueries() {
	r.retryQueries()
	for _, h := range r.hosts {
		if h.getSilence(r.checkedAt) > unresponsiveAfter && !h.link.IsReceiving() {
			r.closeHost(h, errSilent)
			r.connectHost(h)
		}
		r.hedgeBatches(h)
	}
	r.checkedAt = r.now
}

func (r *Router[T]) retryQueries() {
	waiting := r.retries
	r.retries = nil
	for _, q := range waiting {
		if r.now < q.retryAt {
			r.retries = append(r.retries, q)
			continue
		}
		q.retryAt = 0
		if q.isLive() {
			q.failedHosts = q.failedHosts[:0]
			q.refusal = nil
			q.available = 0
			r.continueQuery(q)
		}
		r.releaseQuery(q)
	}
}

// hedgeBatches sends the queries of h's overdue batches to one more host each, at growing intervals.
func (r *Router[T]) hedgeBatches(h *host[T]) {
	timeout := h.latency.GetTimeout()
	if h.getSilence(r.checkedAt) <= timeout {
		timeout *= slowTimeoutCount
	} else if !slices.ContainsFunc(h.sent, (*batch[T]).isProbe) {
		r.sendBatch(r.newBatch(h))
	}
	for _, b := range h.sent {
		age := r.checkedAt - b.sentAt
		if age <= timeout {
			return
		}
		if age < b.hedgedAtAge+min(b.hedgedAtAge, stalledAfter/2) {
			continue
		}
		b.hedgedAtAge = age
		for q := range b.listQueries {
			if q.isLive() {
				r.hedgeQuery(q, age)
			}
		}
	}
}

func (r *Router[T]) hedgeQuery(q *query[T], age time.Duration) {
	available := q.available
	if slices.ContainsFunc(q.pendingHosts, func(h *host[T]) bool { return !h.isStalled(r.checkedAt) }) {
		// A host that is only slow may have a newer generation than those that have refused the query.
		available = 0
	}
	// A host that has refused the query may have caught up since.
	q.failedHosts = q.failedHosts[:0]
	if r.assignQuery(q, age) != nil {
		r.Statistics.HedgeCounts[q.group.store-1]++
	} else if q.group.canReroute() && q.group.isStalled(r.checkedAt) {
		r.rerouteQuery(q)
		return
	}
	r.handler.HandleDelay(q.tag, Delay{Source: q.getSource(), Available: available, IsStalled: q.group.isStalled(r.checkedAt)})
}
