package client

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/bilmora/genpin/internal/apierror"
)

const (
	maxPendingReadsPerGateway = 65536
	// A hedge and a refusal each cost a token, and an answer earns tokensPerAnswer. So hedges and retries of refusals add
	// at most 5% to the load, and nothing once 5% of the reads are refused.
	tokensPerAnswer = 0.05
	initialTokens   = 10
	maxTokens       = 1000
	// A read is urgent once it has used 1/urgentTimeoutDivisor of its timeout. Its hedge has a budget of its own, because
	// the hedges that save milliseconds would leave no token for one that prevents a failure.
	urgentTimeoutDivisor = 4
	// An avoided gateway gets a copy of one read in readsPerProbe, at most every probeInterval.
	readsPerProbe = 20
	probeInterval = 10 * time.Millisecond
	// maxRejectionCount is the number of gateways that may report a store's failure before the read fails.
	maxRejectionCount = 3
)

// readTransport performs the actions of a readRouter. Its methods must not call the router.
type readTransport interface {
	// sendRead opens a stream to the gateway if there is none.
	sendRead(gateway int, read *pendingRead, now time.Duration)
	sendPing(gateway int)
	// hasMovedBytes reports whether the stream has transferred part of a message since the ping, or since the previous call.
	hasMovedBytes(gateway int) bool
	// checkStream finds out whether the connection of a silent stream is lost, and then ends the stream. A message on the
	// stream, or the next call, ends the check.
	checkStream(gateway int)
	// closeStream closes the gateway's stream, of which the router must then hear nothing more.
	closeStream(gateway int)
	// completeRead is called once for each read that was not abandoned.
	completeRead(read *pendingRead, encodedResponse []byte, err error)
}

// readRouter decides where each read is sent, and when it is hedged, retried or failed. It has no clock and does no I/O.
// See journal/client-hedging.md.
type readRouter struct {
	gatewaySet
	transport readTransport

	reads     map[uint64]*pendingRead
	wakeQueue wakeQueue
	lastID    uint64
	tokens    float64
	// urgentTokens are earned as tokens are, and spent only on the hedges of urgent reads.
	urgentTokens float64

	readCountSinceProbe int
	nextProbeTime       time.Duration
}

func newReadRouter(addresses []string, transport readTransport, random *rand.Rand) *readRouter {
	r := &readRouter{transport: transport, reads: map[uint64]*pendingRead{}, tokens: initialTokens, urgentTokens: initialTokens}
	r.random = random
	r.lastIndex = random.IntN(len(addresses))
	for _, address := range addresses {
		r.gateways = append(r.gateways, gatewayState{address: address})
	}
	return r
}

// startReads sends reads to one gateway.
func (r *readRouter) startReads(reads []*pendingRead, now time.Duration) {
	if len(reads) == 0 {
		return
	}
	preferred := r.pickForNewReads(reads[0].kind)
	for _, read := range reads {
		read.startTime = now
		if len(r.reads) >= maxPendingReadsPerGateway*len(r.gateways) {
			r.finishRead(read, nil, apierror.New(apierror.Overloaded, "%d reads of this client are already waiting", len(r.reads)))
			continue
		}
		gateway := r.applyThrottles(preferred, now)
		if gateway == noGateway {
			r.finishRead(read, nil, errThrottled)
			continue
		}
		r.lastID++
		read.id = r.lastID
		read.attempts = read.firstAttempt[:0]
		read.wakeTime = min(r.getHedgeTime(gateway, read, now), read.getDeadline())
		r.reads[read.id] = read
		heap.Push(&r.wakeQueue, read)
		r.sendAttempt(read, attempt{gateway: gateway, sendTime: now})
		r.maybeSendProbe(read, gateway, now)
	}
}

// applyThrottles returns preferred, or another gateway if that throttles this client, or noGateway if all that work do.
func (r *readRouter) applyThrottles(preferred int, now time.Duration) int {
	for offset := range r.gateways {
		index := (preferred + offset) % len(r.gateways)
		state := &r.gateways[index]
		isUsable := offset == 0 || state.getRank() <= rankSuspect
		if isUsable && !state.shouldWithhold(now) {
			return index
		}
	}
	return noGateway
}

func (r *readRouter) getHedgeTime(gateway int, read *pendingRead, now time.Duration) time.Duration {
	if len(r.gateways) == 1 {
		return never
	}
	return now + r.getHedgeDelay(gateway, read.kind)
}

func (r *readRouter) maybeSendProbe(read *pendingRead, excluded int, now time.Duration) {
	r.readCountSinceProbe++
	if r.readCountSinceProbe < readsPerProbe || now < r.nextProbeTime {
		return
	}
	r.readCountSinceProbe = 0
	gateway := r.pickAvoided(excluded)
	if gateway != noGateway && !r.gateways[gateway].throttle.isOverloaded(now) {
		r.nextProbeTime = now + probeInterval
		r.sendAttempt(read, attempt{gateway: gateway, sendTime: now, isProbe: true})
	}
}

// sendAttempt waits for the probe instead, if the gateway has one of this read.
func (r *readRouter) sendAttempt(read *pendingRead, added attempt) {
	index := read.findAttempt(added.gateway)
	if index >= 0 {
		read.attempts[index].isProbe = false
		return
	}
	read.attempts = append(read.attempts, added)
	gateway := &r.gateways[added.gateway]
	gateway.attemptCount++
	gateway.silence.recordRequest(added.sendTime)
	r.transport.sendRead(added.gateway, read, added.sendTime)
}

func (r *readRouter) removeAttempt(read *pendingRead, index int) attempt {
	removed := read.attempts[index]
	read.attempts = slices.Delete(read.attempts, index, index+1)
	gateway := &r.gateways[removed.gateway]
	gateway.attemptCount--
	if removed.isOvertaken {
		gateway.overtakenCount--
	}
	return removed
}

// readResult is the result of one attempt. Exactly one of encodedResponse and err is set.
type readResult struct {
	id              uint64
	encodedResponse []byte
	err             *Error
}

// resultBatch is a decoded ContextResultBatch.
type resultBatch struct {
	results         []readResult
	isOverloaded    bool
	readsOtherSites bool
}

// handleMessage takes the results of one message from a gateway.
func (r *readRouter) handleMessage(gateway int, batch resultBatch, now time.Duration) {
	state := &r.gateways[gateway]
	state.isDisconnected = false
	if batch.isOverloaded {
		state.throttle.recordOverload(max(state.attemptCount-len(batch.results), 0), now, r.random)
		state.silence.quietUntil = now + overloadMemory
	} else {
		state.throttle.recordResults(len(batch.results))
	}
	for _, result := range batch.results {
		if result.err == nil && result.id != 0 {
			state.readsOtherSites = batch.readsOtherSites
		}
		// There is no read for a ping, or after the deadline.
		if read := r.reads[result.id]; read != nil {
			r.handleResult(read, gateway, result, now)
		}
	}
	state.silence.recordMessage(now, state.attemptCount > 0)
	r.leaveOvertakenStreams(state, now)
}

// leaveOvertakenStreams moves the reads of the gateways that have not answered a ping although answering, which got a read no
// earlier, has answered that. The hedges cannot do it when a whole site is silent, because those within it spend every token.
func (r *readRouter) leaveOvertakenStreams(answering *gatewayState, now time.Duration) {
	for gateway := range r.gateways {
		state := &r.gateways[gateway]
		extraDistance := max(state.distance-answering.distance, 0)
		switch {
		case !state.silence.isPinged || state.silence.isAbandoned() || state.silence.startTime+extraDistance > answering.answeredSendTime:
		case r.transport.hasMovedBytes(gateway):
			state.silence.recordPing(now)
		default:
			state.silence.isOvertaken = true
			r.moveReads(gateway, nil, now)
		}
	}
}

// handleStreamEnd fails every attempt on a gateway with err.
func (r *readRouter) handleStreamEnd(gateway int, err *Error, now time.Duration) {
	state := &r.gateways[gateway]
	state.recordDisconnect()
	state.silence.recordEnd()
	r.transport.closeStream(gateway)
	if state.attemptCount == 0 {
		return
	}
	for _, read := range slices.Clone(r.wakeQueue) {
		r.handleResult(read, gateway, readResult{err: err}, now)
	}
}

func (r *readRouter) handleResult(read *pendingRead, gateway int, result readResult, now time.Duration) {
	index := read.findAttempt(gateway)
	if index < 0 {
		return
	}
	ended := r.removeAttempt(read, index)
	if result.err == nil {
		r.handleAnswer(read, ended, result.encodedResponse, now)
	} else {
		r.handleError(read, ended, result.err, now)
	}
	if read.isDone {
		r.releaseRead(read)
	}
}

func (r *readRouter) handleAnswer(read *pendingRead, ended attempt, encodedResponse []byte, now time.Duration) {
	r.recordAnswer(ended.gateway, read.kind, now-ended.sendTime, now)
	if read.isDone {
		return
	}
	r.tokens = min(r.tokens+tokensPerAnswer, maxTokens)
	r.urgentTokens = min(r.urgentTokens+tokensPerAnswer, maxTokens)
	for i := range read.attempts {
		other := &read.attempts[i]
		extraDistance := max(r.gateways[other.gateway].distance-r.gateways[ended.gateway].distance, 0)
		if other.sendTime+extraDistance <= ended.sendTime {
			other.isOvertaken = true
			r.gateways[other.gateway].overtakenCount++
		}
	}
	r.finishRead(read, encodedResponse, nil)
}

// retryPolicy says whether another gateway may answer a read that one has failed.
type retryPolicy int

const (
	retryNever retryPolicy = iota
	// retryUntilDeadline applies if the gateway, or a failover that it waits for, is at fault.
	retryUntilDeadline
	// retryOnFewGateways applies if either a store is at fault or the gateway's view of the cluster.
	retryOnFewGateways
	retryWithinBudget
)

func getRetryPolicy(err *Error) retryPolicy {
	switch {
	case err.Reason == apierror.Overloaded:
		return retryWithinBudget
	case err.Code == codes.Unavailable && (err.Reason == "" || err.Reason == apierror.CoordinatorUnavailable || err.Reason == apierror.IdentityMismatch):
		return retryUntilDeadline
	case err.Code == codes.Unavailable, err.Reason == apierror.StalenessExceeded, err.Reason == apierror.GenerationNotPublished:
		return retryOnFewGateways
	}
	return retryNever
}

func (r *readRouter) handleError(read *pendingRead, ended attempt, err *Error, now time.Duration) {
	policy := getRetryPolicy(err)
	hasToken := policy == retryWithinBudget && takeToken(&r.tokens)
	if policy == retryUntilDeadline || policy == retryOnFewGateways {
		r.gateways[ended.gateway].isSuspect = true
	}
	if read.isDone || ended.isProbe {
		return
	}
	read.recordError(err)
	read.failedGateways = append(read.failedGateways, ended.gateway)
	if policy != retryUntilDeadline {
		read.rejectionCount++
	}
	if policy != retryNever && read.isAwaitingResult() {
		return
	}
	mayRetry := read.rejectionCount < maxRejectionCount
	switch {
	case policy == retryUntilDeadline:
		if !r.retryRead(read, rankDisconnected, now) {
			read.failedGateways = nil
			r.setWakeTime(read, now+retryDelay)
		}
	case policy == retryOnFewGateways && mayRetry && r.retryRead(read, rankOvertaken, now):
	case hasToken && mayRetry && r.retryRead(read, rankSuspect, now):
	case err.Code == codes.DeadlineExceeded:
		r.finishRead(read, nil, read.lastError)
	default:
		r.finishRead(read, nil, err)
	}
}

func takeToken(tokens *float64) bool {
	hasToken := *tokens >= 1
	*tokens = max(*tokens-1, 0)
	return hasToken
}

// retryRead sends read to a gateway that has not failed it, and reports whether there is one up to worstRank. A refused
// read does not go to another overloaded gateway.
func (r *readRouter) retryRead(read *pendingRead, worstRank gatewayRank, now time.Duration) bool {
	gateway := r.pickNext(worstRank, func(index int) bool {
		wouldRefuse := worstRank == rankSuspect && r.gateways[index].throttle.isOverloaded(now)
		hasFailed := slices.Contains(read.failedGateways, index) || r.hasSiteRejected(index, read.failedGateways)
		return !wouldRefuse && !hasFailed
	})
	if gateway == noGateway {
		return false
	}
	r.sendAttempt(read, attempt{gateway: gateway, sendTime: now})
	r.setWakeTime(read, r.getHedgeTime(gateway, read, now))
	return true
}

// hedgeRead handles a late read. If it stays unanswered, it is hedged again at twice its age.
func (r *readRouter) hedgeRead(read *pendingRead, now time.Duration) {
	for _, late := range read.attempts {
		r.gateways[late.gateway].isSuspect = true
	}
	age := now - read.startTime
	r.setWakeTime(read, now+age)
	tokens := &r.tokens
	worstRank := rankSuspect
	isUrgent := age >= read.timeout/urgentTimeoutDivisor
	if isUrgent {
		tokens = &r.urgentTokens
		worstRank = rankDisconnected
	}
	if *tokens < 1 {
		return
	}
	gateway := r.pickNext(worstRank, func(index int) bool {
		// A copy crosses to another site only once the read has waited for as long as that takes.
		mayBeFaster := r.gateways[index].distance <= age && !r.gateways[index].throttle.isOverloaded(now)
		return read.findAttempt(index) < 0 && (isUrgent || mayBeFaster)
	})
	if gateway != noGateway {
		*tokens--
		r.sendAttempt(read, attempt{gateway: gateway, sendTime: now})
	}
}

func (r *readRouter) setWakeTime(read *pendingRead, wakeTime time.Duration) {
	read.wakeTime = min(wakeTime, read.getDeadline())
	heap.Fix(&r.wakeQueue, read.heapIndex)
}

func (r *readRouter) finishRead(read *pendingRead, encodedResponse []byte, err error) {
	read.isDone = true
	r.transport.completeRead(read, encodedResponse, err)
}

// releaseRead forgets a finished read as soon as no gateway owes it a result. Until then the read shows which one is behind.
func (r *readRouter) releaseRead(read *pendingRead) {
	read.encodedRequest = nil
	if len(read.attempts) > 0 {
		r.setWakeTime(read, never)
		return
	}
	delete(r.reads, read.id)
	heap.Remove(&r.wakeQueue, read.heapIndex)
}

// abandonRead ends a read without completing it, and returns its error as of the deadline.
func (r *readRouter) abandonRead(read *pendingRead) *Error {
	err := r.getTimeoutError(read)
	if !read.isDone {
		read.isDone = true
		r.releaseRead(read)
	}
	return err
}

func (r *readRouter) getTimeoutError(read *pendingRead) *Error {
	if read.lastError != nil {
		return read.lastError
	}
	message := "no gateway answered before the deadline"
	if len(read.attempts) > 0 {
		message = fmt.Sprintf("gateway %s did not answer before the deadline", r.gateways[read.attempts[0].gateway].address)
	}
	return &Error{Code: codes.DeadlineExceeded, Message: message}
}

// dropRead forgets a read and its attempts, and fails it with err if it has no outcome yet.
func (r *readRouter) dropRead(read *pendingRead, err error) {
	if !read.isDone {
		r.finishRead(read, nil, err)
	}
	for len(read.attempts) > 0 {
		r.removeAttempt(read, 0)
	}
	r.releaseRead(read)
}

// failAll fails every read with err, and closes the streams.
func (r *readRouter) failAll(err error) {
	for len(r.wakeQueue) > 0 {
		r.dropRead(r.wakeQueue[0], err)
	}
	for gateway := range r.gateways {
		r.gateways[gateway].silence.recordEnd()
		r.transport.closeStream(gateway)
	}
}

// getWakeTime returns when handleTime must be called next, or never.
func (r *readRouter) getWakeTime() time.Duration {
	wakeTime := never
	if len(r.wakeQueue) > 0 {
		wakeTime = r.wakeQueue[0].wakeTime
	}
	for gateway := range r.gateways {
		wakeTime = min(wakeTime, r.gateways[gateway].silence.getDeadline())
	}
	return wakeTime
}

func (r *readRouter) handleTime(now time.Duration) {
	for len(r.wakeQueue) > 0 && r.wakeQueue[0].wakeTime <= now {
		read := r.wakeQueue[0]
		switch {
		case now >= read.getDeadline():
			r.dropRead(read, r.getTimeoutError(read))
		case read.isAwaitingResult():
			r.hedgeRead(read, now)
		default:
			r.retryRead(read, rankDisconnected, now) // the pause has emptied failedGateways, so there is a gateway
		}
	}
	for gateway := range r.gateways {
		state := &r.gateways[gateway]
		switch {
		case state.silence.getDeadline() > now:
		case state.silence.isPinged && r.transport.hasMovedBytes(gateway):
			state.silence.recordPing(now)
		case state.silence.isPinged:
			r.handleSilence(gateway, now)
		default:
			state.silence.recordPing(now)
			r.transport.sendPing(gateway)
		}
	}
}

// handleSilence follows a ping without an answer. The gateway may be dead or only busy, so its stream stays open with all its
// attempts. Their reads also go to a gateway that is not silent, at no cost in tokens.
func (r *readRouter) handleSilence(gateway int, now time.Duration) {
	state := &r.gateways[gateway]
	message := fmt.Sprintf("gateway %s did not answer a ping within %v", state.address, state.silence.getPingTimeout())
	err := &Error{Code: codes.Unavailable, Message: message}
	state.recordDisconnect()
	state.silence.recordTimeout(now)
	r.transport.checkStream(gateway)
	r.moveReads(gateway, err, now)
}

// moveReads sends the reads that only abandoned streams have, one of them that of gateway, to another gateway too. It
// records err for them, unless that is nil.
func (r *readRouter) moveReads(gateway int, err *Error, now time.Duration) {
	isAwaitedElsewhere := func(a attempt) bool { return !a.isProbe && !r.gateways[a.gateway].silence.isAbandoned() }
	for _, read := range r.wakeQueue {
		if read.isDone || read.findAttempt(gateway) < 0 || slices.ContainsFunc(read.attempts, isAwaitedElsewhere) {
			continue
		}
		if err != nil {
			read.recordError(err)
		}
		other := r.pickNext(rankDisconnected, func(index int) bool { return !r.gateways[index].silence.isAbandoned() })
		if other != noGateway {
			r.sendAttempt(read, attempt{gateway: other, sendTime: now})
		}
	}
}
