package executor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	// During the first failureGrace of a shard's failure, batches are retried every retryPeriod: a sibling may
	// be milliseconds behind, or about to reconnect. Later, reads fail at once, until failureMemory has passed without a failure.
	failureGrace  = 250 * time.Millisecond
	retryPeriod   = 5 * time.Millisecond
	failureMemory = time.Second
	// A batch goes to a further replica after one timeout if its replica is silent, and after slowTimeouts if it answers others.
	slowTimeouts = 4
)

var (
	errSilent    = fmt.Errorf("no answer for %s", unresponsiveAfter)
	errUnlisted  = errors.New("the coordinator no longer lists it")
	errMalformed = errors.New("its response is malformed")
	errLinkFull  = errors.New("its send queue is full")
	errNoReplica = errors.New("no replica is known to answer")
)

// updateBatches calls update for each of the shard's sent batches, and removes those for which it returns false.
// update may end and restart reads, but must not add queries.
func (e *Executor) updateBatches(s *shard, update func(*batch) (isNeeded bool)) {
	s.sent = slices.DeleteFunc(s.sent, func(b *batch) bool {
		if update(b) {
			return false
		}
		e.sentBatchCount--
		e.freeBatch(b)
		return true
	})
}

// sendIfDue sends a batch that is new or waits for a retry, and reports whether it is still needed.
func (e *Executor) sendIfDue(b *batch) (isNeeded bool) {
	if b.retryAt == 0 || e.now < b.retryAt {
		return true
	}
	for q := range b.listLiveQueries {
		q.failure = nil
	}
	b.retryAt, b.deliveries, b.available = 0, b.deliveries[:0], 0
	return e.continueBatch(b)
}

// sendToNextReplica reports whether it found a replica that b has not tried.
func (e *Executor) sendToNextReplica(b *batch) bool {
	for r := b.shard.pickReplica(b, e.now, e.isRemote()); r != nil; r = b.shard.pickReplica(b, e.now, e.isRemote()) {
		isSent := e.sendToReplica(r, b.message)
		b.deliveries = append(b.deliveries, delivery{replica: r, sentAt: e.now, isPending: isSent})
		if isSent {
			return true
		}
		b.linkFailure = fmt.Errorf("replica %s: %w", r.name, errLinkFull)
	}
	return false
}

// continueBatch makes sure that some replica works on the unanswered queries of b, or else fails their reads.
func (e *Executor) continueBatch(b *batch) (isNeeded bool) {
	if !b.hasLiveQuery() {
		return false
	}
	if slices.ContainsFunc(b.deliveries, func(d delivery) bool { return d.isPending }) || e.sendToNextReplica(b) {
		return true
	}
	s := b.shard
	var shardFailure *apierror.Error
	for q := range b.listLiveQueries {
		read, isLagging := q.read, q.failure != nil && q.failure.Reason == apierror.StoreLagging
		switch {
		case isLagging && e.tracker.FallBack(&read.pin, read.Generation, b.available, e.now), e.tracker.AbandonSpeculation(&read.pin, read.Generation):
			e.restartRead(read)
		case q.failure != nil && q.failure.Reason == apierror.LeaseExpired:
			e.finishRead(read, q.failure)
		case e.isFailureRecent(s) && e.stallRead(read):
			b.retryAt = e.now + retryPeriod
		case isLagging:
			e.finishRead(read, q.failure.WithGenerations(read.Generation, b.available))
		default:
			if shardFailure == nil {
				shardFailure = s.newUnavailableError("%v", cmp.Or(b.linkFailure, errNoReplica))
			}
			e.finishRead(read, cmp.Or(q.failure, shardFailure))
		}
	}
	return b.retryAt != 0
}

// isFailureRecent records that every replica of s has failed, and reports whether that began less than failureGrace ago.
func (e *Executor) isFailureRecent(s *shard) bool {
	if e.now-s.lastFailureAt >= failureMemory {
		s.failingSince = e.now
	}
	s.lastFailureAt = e.now
	return e.now-s.failingSince < failureGrace
}

func (s *shard) newUnavailableError(format string, arguments ...any) *apierror.Error {
	return apierror.New(apierror.StoreUnavailable, format, arguments...).WithShard(s.getStore(), s.index)
}

func (e *Executor) handleDisconnect(r *replica, cause error) {
	r.isDisconnected, r.unansweredCount = true, 0
	failure := fmt.Errorf("replica %s: %w", r.name, cause)
	e.updateBatches(r.shard, func(b *batch) bool {
		d := b.findDelivery(r)
		if d == nil || !d.isPending {
			return true
		}
		d.isPending, b.linkFailure = false, failure
		return e.continueBatch(b)
	})
}

// resendBatches retries and hedges.
func (e *Executor) resendBatches() {
	for _, s := range e.shards {
		if len(s.sent) == 0 {
			continue
		}
		timeout := s.latency.getTimeout()
		e.updateBatches(s, func(b *batch) bool {
			if b.retryAt != 0 {
				return e.sendIfDue(b)
			}
			last := b.deliveries[len(b.deliveries)-1]
			age := e.now - last.sentAt
			if age <= timeout {
				return true
			}
			if !b.hasLiveQuery() {
				return false
			}
			if last.replica.getSilence(e.now) > timeout || age > slowTimeouts*timeout {
				e.hedgeBatch(b, age)
			}
			e.handleOverdueReads(b)
			return true
		})
	}
}

// hedgeBatch sends an overdue batch to one more replica. One that has refused it may have caught up since, so
// it is asked again, at doubling intervals.
func (e *Executor) hedgeBatch(b *batch, sinceLastDelivery time.Duration) {
	if 2*sinceLastDelivery >= e.now-b.deliveries[0].sentAt {
		b.deliveries = slices.DeleteFunc(b.deliveries, func(d delivery) bool { return !d.isPending })
	}
	if e.sendToNextReplica(b) {
		e.metrics.hedges[b.shard.store].Inc()
	}
}

// handleOverdueReads keeps the reads of an overdue batch from waiting or occupying the window needlessly.
func (e *Executor) handleOverdueReads(b *batch) {
	isBlocked, isStalled := b.shard.isSilentFor(blockedAfter, e.now), b.shard.isSilentFor(stalledAfter, e.now)
	if !isBlocked && b.available == 0 {
		return
	}
	for q := range b.listLiveQueries {
		if read := q.read; e.tracker.FallBack(&read.pin, read.Generation, b.available, e.now) {
			e.restartRead(read)
		} else if isBlocked && !e.stallRead(read) && isStalled {
			e.failAttempt(read, cmp.Or(q.failure, b.shard.newUnavailableError("no replica answers, and %d reads are already waiting", limits.MaxStalledReads)))
		}
	}
}

// expireAttempts fails the executing reads that are past their deadline, naming a shard for which each waits.
func (e *Executor) expireAttempts() {
	for _, s := range e.shards {
		var failure *apierror.Error
		for _, b := range append(slices.Clip(s.sent), s.pending) {
			if b == nil {
				continue
			}
			for q := range b.listLiveQueries {
				if e.now >= q.read.deadline {
					if failure == nil {
						failure = s.newUnavailableError("no replica answered before the read's deadline")
					}
					e.finishRead(q.read, cmp.Or(q.failure, failure))
				}
			}
		}
	}
}

// handleResponse passes the results of a StoreReadResponse to their reads. The first answer to a query counts.
func (e *Executor) handleResponse(r *replica, response []byte) {
	var id, durable uint64
	var resultCounts [2]int
	fields := wire.Reader{Rest: response}
	for fields.Next() {
		switch fields.Number {
		case wire.StoreMessageID:
			id = fields.Integer
		case wire.StoreResponseDurable:
			durable = fields.Integer
		case wire.StoreResponseLookups, wire.StoreResponseSearches:
			resultCounts[fields.Number-wire.StoreResponseLookups]++
		}
	}
	s := r.shard
	index := slices.IndexFunc(s.sent, func(b *batch) bool { return b.id == id })
	if index < 0 {
		return
	}
	b := s.sent[index]
	if d := b.findDelivery(r); d != nil && d.isPending {
		// If most responses miss a round, as between machines or on a busy one, more messages would not help.
		d.isPending, e.isResponseLate = false, d.sentAt < e.lastRoundAt && s.latency.mean < e.interval
		s.latency.addSample(e.now - d.sentAt)
		r.latency.addSample(e.now - d.sentAt)
	}
	if fields.IsMalformed || resultCounts != [2]int{len(b.queries[lookups]), len(b.queries[searches])} {
		b.linkFailure = fmt.Errorf("replica %s: %w", r.name, errMalformed)
	} else {
		b.available = max(b.available, durable)
		e.applyResults(r, b, response)
	}
	e.isResponseLate = false
	e.updateBatches(s, func(other *batch) bool { return other != b || b.retryAt != 0 || e.continueBatch(b) })
}

func (e *Executor) applyResults(r *replica, b *batch, response []byte) {
	b.prefetchReads()
	remaining := b.queries
	for fields := (wire.Reader{Rest: response}); fields.Next(); {
		if fields.Number != wire.StoreResponseLookups && fields.Number != wire.StoreResponseSearches {
			continue
		}
		list := fields.Number - wire.StoreResponseLookups
		q := &remaining[list][0]
		remaining[list] = remaining[list][1:]
		if !q.isLive() {
			continue
		}
		var encodedError []byte
		var isWellFormed bool
		if list == lookups {
			isWellFormed = e.lookupResult.Decode(fields.Bytes)
			encodedError = e.lookupResult.Error
		} else {
			encodedError, isWellFormed = wire.FindSearchError(fields.Bytes)
		}
		switch {
		case !isWellFormed:
			b.linkFailure = fmt.Errorf("replica %s: %w", r.name, errMalformed)
		case encodedError != nil:
			e.recordRefusal(r, q, encodedError)
		default:
			e.applyResult(r.shard, q, fields.Bytes)
		}
	}
}

// applyResult advances the read of q. A lookup's result has been decoded into e.lookupResult.
func (e *Executor) applyResult(s *shard, q *query, result []byte) {
	read := q.read
	q.attempt = 0
	read.pendingCounts[q.kind]--
	read.StoreSpans[s.store].End = e.now
	var err *apierror.Error
	switch q.kind {
	case featureQuery:
		err = e.addFeatures(read, &e.lookupResult)
	case walkQuery, filterWalkQuery:
		err = e.addWalkResult(read, q.kind, int(q.index), &e.lookupResult)
	case searchQuery:
		err = e.addSearchResult(read, result)
	default:
		err = e.addBody(read, int(q.index), &e.lookupResult)
	}
	switch {
	case err == errProtocol:
		e.failAttempt(read, err.WithShard(s.getStore(), s.index))
	case err != nil:
		e.failAttempt(read, err)
	default:
		e.checkCompletion(read)
	}
}

var errProtocol = apierror.New(apierror.Internal, "a replica's result does not fit its query")

// recordRefusal notes a replica's error for one query, which other replicas may still answer.
func (e *Executor) recordRefusal(r *replica, q *query, encodedError []byte) {
	var message genpinv1.Error
	failure := errProtocol
	if message.UnmarshalVT(encodedError) == nil {
		failure = apierror.FromProto(&message)
	}
	if failure.Reason == "" {
		failure = apierror.New(apierror.StoreUnavailable, "replica %s: %s", r.name, failure.Message)
	}
	if failure.Metadata[apierror.KeyStore] == "" {
		failure = failure.WithShard(r.shard.getStore(), r.shard.index)
	}
	switch failure.Reason {
	case apierror.InvalidArgument, apierror.LimitExceeded:
		e.failAttempt(q.read, failure) // every replica would refuse it
	case apierror.StoreLagging:
		q.failure, r.laggingUntil = failure, e.now+laggingPenalty
	default:
		// A replica that is catching up will serve the generation, so its error prevails.
		if q.failure == nil || q.failure.Reason != apierror.StoreLagging {
			q.failure = failure
		}
	}
}
