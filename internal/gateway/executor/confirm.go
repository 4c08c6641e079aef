package executor

import (
	"math"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	// backgroundConfirmationPeriod keeps staleness and leases current without default reads. These rounds
	// go to every coordinator; the others go to a majority.
	backgroundConfirmationPeriod = 100 * time.Millisecond
	// confirmationRetryPeriod applies while confirmations are overdue, as during a failover.
	confirmationRetryPeriod = 5 * time.Millisecond
	// leaderRoundPeriod limits the coordinator leader to about 16,000 rounds a second.
	leaderRoundPeriod = 60 * time.Microsecond
	// speculationRounds is how many round trips an executed read waits for the publication of its generation:
	// about as long as executing it again takes.
	speculationRounds = 2
	notDue            = time.Duration(math.MaxInt64)
)

type confirmationWaiter struct {
	readReference
	requestedAt time.Duration
}

// confirmer is the loop's state towards the coordinators.
type confirmer struct {
	coordinators []Link
	quorum       *selection.Quorum
	leader       int
	// confirmationWaiters ascend by requestedAt.
	confirmationWaiters []confirmationWaiter
	generationWaiters   []readReference
	// speculations are the reads that have executed and were not released at once.
	speculations              []readReference
	announced                 uint64
	lastRequestAt, lastFullAt time.Duration
	confirmationLatency       latencyEstimate
	// shortestLatencies holds the shortest confirmation of the current and of the previous second. Unlike
	// a mean, it shows the network's round trip under load as well.
	shortestLatencies [2]time.Duration
	latencySecond     time.Duration
	// isCommitSlow stops speculation until the next publication.
	isCommitSlow bool
	request      []byte
}

func (e *Executor) connectCoordinators() {
	e.quorum, e.leader = selection.NewQuorum(len(e.options.Config.Coordinators)), -1
	e.lastFullAt, e.latencySecond = selection.Never, -1
	for member, spec := range e.options.Config.Coordinators {
		link := e.connect(spec.Name, spec.Address, genpinv1.CoordinatorService_Confirm_FullMethodName, func(response []byte, err error) {
			// A lost request needs no handling: a later round replaces it.
			if answer := new(genpinv1.ConfirmResponse); err == nil && answer.UnmarshalVT(response) == nil {
				e.handleAnswer(member, answer)
			}
		})
		e.coordinators = append(e.coordinators, link)
	}
}

func (e *Executor) requestConfirmation(read *Read) {
	if !read.isAwaitingConfirmation {
		read.isAwaitingConfirmation = true
		e.confirmationWaiters = append(e.confirmationWaiters, confirmationWaiter{read.getReference(), e.now})
	}
}

func (e *Executor) getOverdueAt() time.Duration {
	if len(e.confirmationWaiters) == 0 {
		return notDue
	}
	return e.confirmationWaiters[0].requestedAt + max(e.interval, e.getConfirmationInterval()) + e.confirmationLatency.getTimeout()
}

// getConfirmationInterval keeps all gateways together within one round per leaderRoundPeriod. It needs a remote
// leader, where a confirmation runs beside the read's queries and the wait is mostly hidden. See journal/scaling.md.
func (e *Executor) getConfirmationInterval() time.Duration {
	if !e.isRemote() || len(e.reads) <= maxUnpacedReads {
		return e.getInterval()
	}
	return max(e.interval, time.Duration(len(e.options.Config.Gateways))*leaderRoundPeriod)
}

// sendConfirmation starts a round if one is due, and returns when the next can be.
func (e *Executor) sendConfirmation() (dueAt time.Duration) {
	fullAt := min(e.lastFullAt+backgroundConfirmationPeriod, max(e.getOverdueAt(), e.lastFullAt+confirmationRetryPeriod))
	dueAt = fullAt
	if count := len(e.confirmationWaiters); count > 0 && e.confirmationWaiters[count-1].requestedAt > e.lastRequestAt {
		dueAt = min(dueAt, e.lastRequestAt+e.getConfirmationInterval())
	}
	if e.now < dueAt {
		return dueAt
	}
	e.lastRequestAt = e.now
	e.request = wire.AppendVarint(e.request[:0], 1, e.quorum.BeginRound(e.now))
	members := e.quorum.ListMinimalQuorum()
	if members == nil || e.now >= fullAt {
		members, e.lastFullAt = nil, e.now
	}
	for member, link := range e.coordinators {
		if members == nil || slices.Contains(members, member) {
			link.Send(e.request, true)
		}
	}
	e.metrics.confirmations.Inc()
	return e.sendConfirmation()
}

func (e *Executor) handleAnswer(member int, answer *genpinv1.ConfirmResponse) {
	confirmation, isNew := e.quorum.AddAnswer(member, answer)
	if !isNew {
		return
	}
	e.observeConfirmationLatency(e.now - confirmation.NewestAt)
	e.tracker.ObserveConfirmation(confirmation)
	if confirmation.Leader != e.leader {
		e.leader = confirmation.Leader
		e.options.OnLeader(e.leader)
		e.ignoreBursts()
	}
	// resumeRead may append waiters, but they are too recent for this confirmation.
	count := 0
	for ; count < len(e.confirmationWaiters) && e.confirmationWaiters[count].requestedAt <= confirmation.NewestAt; count++ {
		if waiter := e.confirmationWaiters[count]; waiter.isLive() {
			waiter.read.isAwaitingConfirmation = false
			waiter.read.pin.Confirm(confirmation.Publication.PublishedGeneration)
			e.hasNewlyConfirmedReads = e.hasNewlyConfirmedReads || waiter.read.phase == phaseSelecting
			e.resumeRead(waiter.read)
		}
	}
	e.confirmationWaiters = slices.Delete(e.confirmationWaiters, 0, count)
	e.resumeOnPublication()
}

// resumeOnPublication reacts if the published generation has advanced.
func (e *Executor) resumeOnPublication() {
	published := e.tracker.GetPublished()
	if published == e.announced {
		return
	}
	e.announced, e.isCommitSlow = published, false
	e.options.OnPublication(published)
	// resumeRead may append a waiter again.
	count := len(e.generationWaiters)
	for i := range count {
		if waiter := e.generationWaiters[i]; waiter.isLive() {
			waiter.read.isAwaitingGeneration = false
			e.resumeRead(waiter.read)
		}
	}
	e.generationWaiters = slices.Delete(e.generationWaiters, 0, count)
}

func (e *Executor) observeConfirmationLatency(latency time.Duration) {
	e.confirmationLatency.addSample(latency)
	if second := e.now / time.Second; second != e.latencySecond {
		e.latencySecond, e.shortestLatencies = second, [2]time.Duration{latency, e.shortestLatencies[0]}
	}
	e.shortestLatencies[0] = min(e.shortestLatencies[0], latency)
}

func (e *Executor) getRoundTrip() time.Duration {
	return min(e.shortestLatencies[0], e.shortestLatencies[1])
}

// isRemote reports whether round trips are long enough to spend work on saving one.
func (e *Executor) isRemote() bool { return e.getRoundTrip() >= e.options.RemoteLatency }

// canSpeculate reports whether reads may start beside their confirmation. Near the coordinators, slow confirmations
// mean a lack of CPU, which restarted reads would make worse.
func (e *Executor) canSpeculate() bool {
	return (e.isRemote() || e.confirmationLatency.mean < e.options.LocalSpeculationLatency) && !e.isCommitSlow && e.now < e.getOverdueAt()
}

// expireSpeculations restarts, at the published generation, the reads whose own is taking too long to be committed.
func (e *Executor) expireSpeculations() {
	timeout := speculationRounds * max(e.confirmationLatency.mean, e.interval)
	e.speculations = slices.DeleteFunc(e.speculations, func(speculation readReference) bool {
		read := speculation.read
		if !speculation.isLive() || read.phase != phaseExecuted {
			return true
		}
		if read.isAwaitingConfirmation || e.now < read.waitingSince+timeout {
			return false
		}
		e.isCommitSlow = true
		e.restartRead(read)
		return true
	})
}
