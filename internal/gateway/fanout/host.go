package fanout

import (
	"errors"
	"fmt"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/gateway/latency"
)

// A host that answers nothing for unresponsiveAfter, not even a probe, gets a new connection and nothing but probes.
// Reads then fail at once if the shard has no other replica.
const unresponsiveAfter = 2 * time.Second

var (
	errSilent    = fmt.Errorf("no answer for %s", unresponsiveAfter)
	errUnlisted  = errors.New("the coordinator no longer lists it")
	errMalformed = errors.New("its response is malformed")
	errNoReplica = errors.New("no replica is known to answer")
	errDeadline  = errors.New("no replica answered before the read's deadline")
)

// host is one store process and the link to it.
type host[T Tag] struct {
	store     genpinv1.Store
	name      string
	address   string
	link      Link
	proximity proximity

	// open is the unsent batch that takes further queries, or nil. openHeavy takes the heavy searches instead.
	open, openHeavy *batch[T]
	// sent holds the unanswered batches that may still be needed, oldest first.
	sent []*batch[T]
	// unansweredCount messages have been sent, and no answer has arrived since silentSince.
	unansweredCount int
	silentSince     time.Duration
	answeredAt      time.Duration
	// isAsked is set from askedAt, when the first message after answeredAt was sent. It outlasts the link.
	isAsked bool
	askedAt time.Duration
	// advancedAt is when the oldest unanswered batch with queries was last answered, and lastAnsweredSentAt is the
	// latest send time of any answered message.
	advancedAt         time.Duration
	lastAnsweredSentAt time.Duration
	// durable is the durable generation in the latest answer.
	durable uint64
	latency latency.Estimate
	// minRoundTrip, unlike latency, does not grow with load. It is 0 until the first answer.
	minRoundTrip time.Duration

	// failure is why the link ended, and isExcluded means that the host gets no queries. Any answer clears both.
	failure    error
	isExcluded bool
}

func (r *Router[T]) findOrAddHost(id genpinv1.Store, name, address, site string) *host[T] {
	for _, h := range r.hosts {
		if h.store == id && h.name == name && h.address == address {
			h.proximity = r.findProximity(name, site)
			return h
		}
	}
	h := &host[T]{store: id, name: name, address: address, answeredAt: r.now, proximity: r.findProximity(name, site)}
	r.hosts = append(r.hosts, h)
	r.connectHost(h)
	return h
}

// connectHost gives h a new link, and probes it so that the first query finds it connected.
func (r *Router[T]) connectHost(h *host[T]) {
	h.link = r.connect(h.name, h.address, genpinv1.StoreService_Read_FullMethodName, func(response []byte, err error) {
		if err != nil {
			r.handleDisconnect(h, err)
		} else {
			r.handleResponse(h, response)
		}
	})
	r.sendBatch(r.newBatch(h))
}

func (r *Router[T]) removeHost(h *host[T]) {
	r.hosts = slices.DeleteFunc(r.hosts, func(other *host[T]) bool { return other == h })
	r.closeHost(h, errUnlisted)
}

// closeHost closes the link of h, and gives its queries to other hosts.
func (r *Router[T]) closeHost(h *host[T], cause error) {
	h.isExcluded = true
	h.link.Close()
	r.handleDisconnect(h, cause)
}

// handleDisconnect gives every query that h has, sent or not, to another host.
func (r *Router[T]) handleDisconnect(h *host[T], cause error) {
	h.failure = fmt.Errorf("replica %s: %w", h.name, cause)
	h.unansweredCount = 0
	batches := h.sent
	h.sent = nil
	h.open = nil
	h.openHeavy = nil
	r.unsent = slices.DeleteFunc(r.unsent, func(b *batch[T]) bool {
		if b.host == h {
			batches = append(batches, b)
		}
		return b.host == h
	})
	for _, b := range batches {
		r.failBatch(b, h.failure)
	}
}

func (h *host[T]) getSilence(now time.Duration) time.Duration {
	if h.unansweredCount == 0 {
		return 0
	}
	return now - h.silentSince
}

// findOldestBatch returns the oldest unanswered batch with queries, or nil.
func (h *host[T]) findOldestBatch() *batch[T] {
	for _, b := range h.sent {
		if !b.isProbe() {
			return b
		}
	}
	return nil
}

// isBlocked reports whether h has answered a message that was sent more than timeout after its queries last advanced.
// A link is FIFO, so those queries wait in the host. A slow link delays the later message too.
func (h *host[T]) isBlocked(timeout time.Duration) bool {
	oldest := h.findOldestBatch()
	return oldest != nil && h.lastAnsweredSentAt-max(h.advancedAt, oldest.sentAt) > timeout
}

// HasBlockedShard reports whether some shard of a store has only replicas that have failed, are silent, or answer later
// messages while their oldest queries have not advanced for timeout.
func (r *Router[T]) HasBlockedShard(id genpinv1.Store, timeout time.Duration) bool {
	return slices.ContainsFunc(r.getStore(id).groups, func(g *group[T]) bool {
		return !slices.ContainsFunc(g.replicas, func(p replica[T]) bool {
			// A large response on a slow link is no silence.
			h := p.host
			return h.failure == nil && (!h.isStalled(r.checkedAt) || h.link.IsReceiving()) && !h.isBlocked(timeout)
		})
	})
}

func (g *group[T]) getFastestRoundTrip() (fastest time.Duration) {
	for _, p := range g.replicas {
		if p.host.isFasterThan(fastest) {
			fastest = p.host.latency.Mean
		}
	}
	return fastest
}

// isFasterThan reports whether h works and has a known mean round trip below roundTrip, for which 0 means no limit.
func (h *host[T]) isFasterThan(roundTrip time.Duration) bool {
	return h.failure == nil && h.latency.Mean > 0 && (roundTrip == 0 || h.latency.Mean < roundTrip)
}
