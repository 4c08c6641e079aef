package fanout

import (
	"fmt"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	// A batch is closed at these sizes, which bound the time for which one message occupies a host, and its response.
	maxBatchBytes       = 1 << 20
	maxBatchResultBytes = 32 << 20

	// A read counts as at most maxPriorityAge old, so a slow one delays the batches of others by no more than that.
	maxPriorityAge = 2 * time.Millisecond

	// searchTimeoutMargin lets a read end with the error of its own deadline, before a host fails its search.
	searchTimeoutMargin = 20 * time.Millisecond
	// Searches are canceled only from minCanceledAge on, by which ordinary ones have ended.
	minCanceledAge = 10 * time.Millisecond

	maxPrefetchedTags   = 64
	maxFreeBatches      = 256
	maxPooledBatchBytes = 256 << 10
)

// maxBatchQueries is indexed by kind.
var maxBatchQueries = [kindCount]int{lookupKind: 1024, searchKind: 64, walkKind: 256}

// batch is one StoreReadRequest. A batch without queries is a probe.
type batch[T Tag] struct {
	host    *host[T]
	id      uint64
	message []byte
	// queries is indexed by kind, and in message order.
	queries     [kindCount][]*query[T]
	resultBytes int
	// oldestStart is the earliest start time of the queries' reads.
	oldestStart time.Duration
	// searchDeadline is the latest deadline of the searches' reads.
	searchDeadline time.Duration
	sentAt         time.Duration
	// hedgedAtAge is the batch's age when it was last hedged, or 0.
	hedgedAtAge time.Duration
	// isCanceled is set once the host has been told that nobody waits for the searches.
	isCanceled bool
}

func (b *batch[T]) isProbe() bool {
	for range b.listQueries {
		return false
	}
	return true
}

func (b *batch[T]) listQueries(yield func(*query[T]) bool) {
	for _, queries := range b.queries {
		for _, q := range queries {
			if !yield(q) {
				return
			}
		}
	}
}

func (r *Router[T]) newBatch(h *host[T]) *batch[T] {
	var b *batch[T]
	if count := len(r.freeBatches); count > 0 {
		b = r.freeBatches[count-1]
		r.freeBatches = r.freeBatches[:count-1]
	} else {
		b = new(batch[T])
	}
	r.lastBatchID++
	b.host = h
	b.id = r.lastBatchID
	b.message = wire.AppendVarint(b.message, storewire.RequestID, b.id)
	b.message = wire.AppendVarint(b.message, storewire.RequestAcceptsParts, 1)
	return b
}

func (r *Router[T]) releaseBatch(b *batch[T]) {
	queries := b.queries
	for k := range queries {
		clear(queries[k])
		queries[k] = queries[k][:0]
	}
	*b = batch[T]{message: wire.Recycle(b.message, maxPooledBatchBytes), queries: queries}
	if len(r.freeBatches) < maxFreeBatches {
		r.freeBatches = append(r.freeBatches, b)
	}
}

func (r *Router[T]) addToBatch(h *host[T], q *query[T]) {
	open := &h.open
	if q.kind == searchKind && q.tag.HasHeavySearch() {
		open = &h.openHeavy
	}
	b := *open
	// A lookup may need nearly a whole response, so it does not join a batch that it would take past the limit.
	if b == nil || b.resultBytes+q.resultBytes > maxBatchResultBytes {
		b = r.newBatch(h)
		b.oldestStart = r.now
		*open = b
		r.unsent = append(r.unsent, b)
	}
	b.message = append(b.message, q.encoded...)
	b.queries[q.kind] = append(b.queries[q.kind], q)
	b.resultBytes += q.resultBytes
	b.oldestStart = min(b.oldestStart, max(q.tag.GetStartTime(), r.now-maxPriorityAge))
	if q.kind == searchKind {
		b.searchDeadline = max(b.searchDeadline, q.tag.GetDeadline())
	}
	if len(b.message) >= maxBatchBytes || b.resultBytes >= maxBatchResultBytes || len(b.queries[q.kind]) == maxBatchQueries[q.kind] {
		*open = nil
	}
}

func (b *batch[T]) getPriority() time.Duration { return b.oldestStart - b.host.latency.Mean }

// getSendTime returns when an unsent batch may leave. It does not wait for a probe.
func (b *batch[T]) getSendTime() time.Duration {
	h := b.host
	for _, previous := range slices.Backward(h.sent) {
		if !previous.isProbe() {
			return previous.sentAt + h.latency.GetSpacing()
		}
	}
	return 0
}

func (r *Router[T]) sendBatch(b *batch[T]) {
	h := b.host
	if h.open == b {
		h.open = nil
	}
	if h.openHeavy == b {
		h.openHeavy = nil
	}
	if h.unansweredCount == 0 {
		h.silentSince = r.now
	}
	h.unansweredCount++
	if !h.isAsked {
		h.isAsked = true
		h.askedAt = r.now
	}
	b.sentAt = r.now
	b.message = r.appendCancellations(b.message, h)
	h.sent = append(h.sent, b)
	if len(b.queries[searchKind]) > 0 {
		timeout := max(b.searchDeadline-r.now, 0) + searchTimeoutMargin
		b.message = wire.AppendVarint(b.message, storewire.RequestSearchTimeoutMs, uint64(timeout/time.Millisecond))
	}
	h.link.Send(b.message)
	r.Statistics.MessageCounts[h.store-1]++
}

// appendCancellations names the batches of h whose reads have ended, or have another replica's answers. A busy host gets
// a probe in each period of CheckHosts, so this needs no message of its own.
func (r *Router[T]) appendCancellations(message []byte, h *host[T]) []byte {
	for _, b := range h.sent {
		if r.now-b.sentAt < minCanceledAge {
			break
		}
		if searches := b.queries[searchKind]; len(searches) > 0 && !b.isCanceled && !slices.ContainsFunc(searches, (*query[T]).isLive) {
			b.isCanceled = true
			message = wire.AppendVarint(message, storewire.RequestCanceledIDs, b.id)
		}
	}
	return message
}

// failBatch recycles a batch that is in no list and will get no results.
func (r *Router[T]) failBatch(b *batch[T], cause error) {
	for q := range b.listQueries {
		q.linkFailure = cause
		r.detachQuery(q, b.host)
	}
	r.releaseBatch(b)
}

// getResultKind returns the kind of the queries whose results are in a field of StoreReadResponse.
func getResultKind(field *wire.Reader) (k kind, isResult bool) {
	switch field.Number {
	case storewire.ResponseLookups:
		return lookupKind, true
	case storewire.ResponseSearches:
		return searchKind, true
	case storewire.ResponseWalks:
		return walkKind, true
	}
	return 0, false
}

// handleResponse passes the results of a StoreReadResponse to the handler. The first answer to a query counts.
func (r *Router[T]) handleResponse(h *host[T], response []byte) {
	h.unansweredCount = max(h.unansweredCount-1, 0)
	h.silentSince = r.now
	h.answeredAt = r.now
	h.isAsked = false
	h.failure = nil
	h.isExcluded = false

	var id, durable, historyID uint64
	var answeringStore genpinv1.Store
	r.schemas = r.schemas[:0]
	var resultCounts [kindCount]int
	var postponed []byte
	fields := wire.Reader{Rest: response}
	for fields.Next() {
		switch k, isResult := getResultKind(&fields); {
		case isResult:
			resultCounts[k]++
		case fields.Number == storewire.ResponseID:
			id = fields.Integer
		case fields.Number == storewire.ResponseDurable:
			durable = fields.Integer
		case fields.Number == storewire.ResponseStore:
			answeringStore = genpinv1.Store(fields.Integer)
		case fields.Number == storewire.ResponseHistoryID:
			historyID = fields.Integer
		case fields.Number == storewire.ResponsePostponedQueries:
			postponed = fields.Bytes
		case fields.Number == storewire.ResponseSchemas:
			r.schemas = append(r.schemas, storewire.DecodeGenerationSchema(fields.Bytes))
		}
	}
	index := slices.IndexFunc(h.sent, func(b *batch[T]) bool { return b.id == id })
	if index < 0 {
		return
	}
	h.durable = durable
	b := h.sent[index]
	h.lastAnsweredSentAt = max(h.lastAnsweredSentAt, b.sentAt)
	if b == h.findOldestBatch() {
		h.advancedAt = r.now
	}
	h.sent = slices.Delete(h.sent, index, index+1)
	roundTrip := r.now - b.sentAt
	if h.minRoundTrip == 0 || roundTrip < h.minRoundTrip {
		h.minRoundTrip = roundTrip
	}
	// A probe that overtakes queries says nothing about them.
	if !b.isProbe() || len(h.sent) == 0 {
		h.latency.AddSample(roundTrip)
		r.getStore(h.store).queueDelay.AddSample(roundTrip - h.minRoundTrip)
	}
	isWellFormed := !fields.IsMalformed
	if len(postponed) > 0 {
		if rest := r.splitPostponed(b, postponed); rest != nil {
			h.sent = slices.Insert(h.sent, index, rest)
			h.unansweredCount++
		} else {
			isWellFormed = false
		}
	}
	for k, queries := range b.queries {
		isWellFormed = isWellFormed && len(queries) == resultCounts[k]
	}
	if !isWellFormed {
		r.failBatch(b, fmt.Errorf("replica %s: %w", h.name, errMalformed))
		return
	}
	if answeringStore != genpinv1.Store_STORE_UNSPECIFIED && answeringStore != h.store {
		r.failBatch(b, fmt.Errorf("replica %s: it belongs to the %s store", h.name, apierror.GetStoreName(answeringStore)))
		return
	}
	r.prefetchQueries(b)
	remaining := b.queries
	fields = wire.Reader{Rest: response}
	for fields.Next() {
		k, isResult := getResultKind(&fields)
		if !isResult {
			continue
		}
		q := remaining[k][0]
		remaining[k] = remaining[k][1:]
		if q.isLive() {
			r.applyResult(q, h, fields.Bytes, durable, historyID)
		}
		r.detachQuery(q, h)
	}
	r.releaseBatch(b)
}

// prefetchQueries overlaps the cache misses of the state that a response advances. It was last touched a round trip
// ago, often on another core.
func (r *Router[T]) prefetchQueries(b *batch[T]) {
	for q := range b.listQueries {
		arena.PrefetchValue(q)
	}
	for _, queries := range b.queries {
		for _, q := range queries[:min(len(queries), maxPrefetchedTags)] {
			r.handler.Prefetch(q.tag)
		}
	}
}

func (r *Router[T]) applyResult(q *query[T], h *host[T], result []byte, durable, historyID uint64) {
	if err := r.handler.AdmitHeader(q.tag, historyID, r.schemas); err != nil {
		q.linkFailure = fmt.Errorf("replica %s: %w", h.name, err)
		return
	}
	findError := storewire.FindResultError
	if q.kind == searchKind {
		findError = storewire.FindSearchError
	}
	encodedError, isWellFormed := findError(result)
	switch {
	case !isWellFormed:
		q.linkFailure = fmt.Errorf("replica %s: %w", h.name, errMalformed)
	case encodedError != nil:
		r.recordRefusal(q, h, encodedError, durable)
	default:
		q.isAnswered = true
		r.remoteShare.recordAnswer(h.proximity, r.now)
		r.handler.HandleResult(q.tag, result, q.getSource())
	}
}
