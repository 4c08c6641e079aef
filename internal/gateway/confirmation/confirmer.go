// Package confirmation decides when a gateway asks the coordinators for the published generation, and which reads
// each answer confirms. It does no I/O and reads no clock. See journal/gateway-confirmation.md.
package confirmation

import (
	"cmp"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/fanout"
	"github.com/bilmora/genpin/internal/gateway/latency"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

const (
	// retryPeriod separates the rounds to all coordinators while confirmations are overdue, as during a failover.
	retryPeriod = 5 * time.Millisecond
	// leaderRoundPeriod limits the rounds of all gateways together to about 16,000 a second.
	leaderRoundPeriod = 60 * time.Microsecond
	// maxSiteSpacing bounds the wait for a round behind an unanswered one. Between sites a round is mostly in transit, so
	// a share of its duration would only add latency.
	maxSiteSpacing = time.Millisecond
	// A coordinator that answers nothing for unresponsiveAfter gets a new connection.
	unresponsiveAfter = 2 * time.Second
)

// Tag identifies a waiting read to the caller.
type Tag interface {
	// IsLive reports whether the confirmation is still needed.
	IsLive() bool
}

// Handler receives what the coordinators confirm.
type Handler[T Tag] interface {
	// HandleConfirmation precedes the calls of HandleConfirmed that it causes.
	HandleConfirmation(confirmation selection.Confirmation)
	// HandleConfirmed reports that no generation above published was published before tag was passed to Request.
	HandleConfirmed(tag T, published uint64)
}

type waiter[T Tag] struct {
	tag         T
	requestedAt time.Duration
}

type member struct {
	specification membership.Member
	link          fanout.Link
	connectedAt   time.Duration
	// answeredAt is the time of the latest answer, or else of the first connection.
	answeredAt time.Duration
	// sources is the last ConfirmResponse.sources that the member has sent.
	sources *genpinv1.SourceList
	// lineage is that of the last publication that the member has sent.
	lineage lineage.Lineage
	// mismatch is the IDENTITY_MISMATCH with which the member's address has refused the latest call, or nil.
	mismatch *apierror.Error
}

// Confirmer shares rounds of confirmation among the reads that wait for one.
type Confirmer[T Tag] struct {
	connect    fanout.ConnectFunc
	handler    Handler[T]
	getMembers func() membership.Cluster
	loop       Loop
	// retentionWindow is the gateway's setting, and grantWindow the latest argument of RequestGrant.
	retentionWindow, grantWindow time.Duration
	// members are those of the coordinators' view with viewVersion.
	members     []*member
	viewVersion uint64
	quorum      *selection.Quorum
	// leader is the member of the latest confirmation, or nil.
	leader *member
	// relay is a second call to a member, which passes it on to the leader, or nil.
	relay *member
	// minInterval separates the rounds for waiting reads.
	minInterval time.Duration

	now time.Duration
	// waiters ascend by requestedAt.
	waiters     []waiter[T]
	lastRoundAt time.Duration
	// oldestUnsent is the time of the first request after the last round.
	oldestUnsent time.Duration
	// lastFullRoundAt is when all members were asked; other rounds go to a majority.
	lastFullRoundAt time.Duration
	confirmedAt     time.Duration
	latency         latency.Estimate
	roundCount      int
	request         []byte
	// needsHead is the field of that name in the next round.
	needsHead bool
}

// New connects to the coordinators that getMembers names. The Confirmer follows its later results in CheckMembers.
func New[T Tag](
	getMembers func() membership.Cluster, connect fanout.ConnectFunc, handler Handler[T], loop Loop, retentionWindow, now time.Duration,
) *Confirmer[T] {
	loop.Set = cmp.Or(loop.Set, new(LoopSet))
	loop.Set.mask.Or(loop.getBit())
	c := &Confirmer[T]{
		now:             now,
		retentionWindow: retentionWindow,
		loop:            loop,
		connect:         connect,
		handler:         handler,
		getMembers:      getMembers,
		quorum:          selection.NewQuorum(0),
		confirmedAt:     selection.Never,
	}
	c.followMembers()
	return c
}

// followMembers connects to new coordinators and closes the links of removed ones. The others keep their answers.
func (c *Confirmer[T]) followMembers() {
	members := c.getMembers()
	if c.members != nil && members.Coordinators.GetVersion() == c.viewVersion {
		return
	}
	c.viewVersion = members.Coordinators.GetVersion()
	c.minInterval = time.Duration(len(members.ListGateways())) * leaderRoundPeriod
	previous := c.members
	c.members = nil
	var previousIndexes []int
	for _, specification := range members.Coordinators.ListMembers() {
		index := slices.IndexFunc(previous, func(m *member) bool { return m.specification.Name == specification.Name })
		previousIndexes = append(previousIndexes, index)
		if index >= 0 {
			previous[index].specification = specification
			c.members = append(c.members, previous[index])
			continue
		}
		added := &member{specification: specification, answeredAt: c.now}
		c.members = append(c.members, added)
		c.connectMember(added)
	}
	c.quorum.Rearrange(previousIndexes)
	for _, m := range previous {
		if !slices.Contains(c.members, m) {
			m.link.Close()
		}
	}
}

func (c *Confirmer[T]) connectMember(m *member) {
	m.connectedAt = c.now
	c.openLink(m, func(answer *genpinv1.ConfirmResponse) {
		if index := slices.Index(c.members, m); index >= 0 {
			answer.MemberId = cmp.Or(answer.MemberId, uint32(m.specification.ID))
			c.handleAnswer(index, answer)
		}
	})
}

// openLink sets m.link, and calls handle with each of its answers, completed by the parts that they do not repeat.
func (c *Confirmer[T]) openLink(m *member, handle func(*genpinv1.ConfirmResponse)) {
	m.link = c.connect(m.specification.Name, m.specification.Address, genpinv1.CoordinatorService_Confirm_FullMethodName, func(response []byte, err error) {
		// A lost request needs no handling: a later round replaces it.
		answer := new(genpinv1.ConfirmResponse)
		m.mismatch = nil
		if err != nil && apierror.GetReason(err) == apierror.IdentityMismatch {
			m.mismatch = apierror.FromError(err)
		}
		if err != nil || answer.UnmarshalVT(response) != nil {
			return
		}
		m.answeredAt = c.now
		if answer.Sources != nil {
			m.sources = answer.Sources
		} else if answer.RepeatsSources {
			answer.Sources = m.sources
		}
		if answer.RepeatsLineage && answer.Publication != nil {
			answer.Publication.Lineage = m.lineage
		} else if answer.Publication != nil {
			m.lineage = answer.Publication.Lineage
		}
		handle(answer)
	})
}

// SetTime advances the clock, which must increase strictly. It precedes every other call, including those of the links.
func (c *Confirmer[T]) SetTime(now time.Duration) { c.now = now }

// Request asks for one call of HandleConfirmed with tag, if that is still live.
func (c *Confirmer[T]) Request(tag T) {
	if c.oldestUnsent <= c.lastRoundAt {
		c.oldestUnsent = c.now
	}
	c.waiters = append(c.waiters, waiter[T]{tag: tag, requestedAt: c.now})
}

// RequestHead makes the next round ask the leader to read the head of the outbox.
func (c *Confirmer[T]) RequestHead() { c.needsHead = true }

// RequestGrant makes the next rounds ask to answer from one confirmation for window.
func (c *Confirmer[T]) RequestGrant(window time.Duration) { c.grantWindow = window }

// GetRoundTime returns the earliest time at which a round may start, if a read waits for one.
func (c *Confirmer[T]) GetRoundTime() (dueAt time.Duration, isNeeded bool) {
	count := len(c.waiters)
	if count == 0 || c.waiters[count-1].requestedAt <= c.lastRoundAt {
		return 0, false
	}
	if c.waiters[0].requestedAt <= c.lastRoundAt {
		return c.lastRoundAt + max(c.minInterval, c.getSpacing()), true
	}
	return c.lastRoundAt + c.minInterval, true
}

func (c *Confirmer[T]) getSpacing() time.Duration {
	if c.members[0].specification.Site == "" {
		return c.latency.GetSpacing()
	}
	return min(c.latency.GetSpacing(), maxSiteSpacing)
}

// GetPriority returns a priority like fanout.Router.FindUrgentStore, if SendRound is due.
func (c *Confirmer[T]) GetPriority() (priority time.Duration, exists bool) {
	dueAt, isNeeded := c.GetRoundTime()
	return c.oldestUnsent - c.latency.Mean, isNeeded && c.now >= dueAt
}

// SendRound asks a majority, and returns the number of messages.
func (c *Confirmer[T]) SendRound() (messageCount int) {
	return c.sendRound(c.quorum.ListMinimalQuorum())
}

// sendRound asks the members with the given indexes, or all of them for nil.
func (c *Confirmer[T]) sendRound(indexes []int) (messageCount int) {
	c.request = wire.AppendVarint(c.request[:0], fieldnumber.ConfirmRequestID, c.quorum.BeginRound(c.now))
	c.request = wire.AppendVarint(c.request, fieldnumber.ConfirmRequestConfirmedID, c.quorum.GetConfirmedID())
	c.request = wire.AppendVarint(c.request, fieldnumber.ConfirmRequestConfirmedTerm, c.quorum.GetConfirmedTerm())
	c.request = wire.AppendVarint(c.request, fieldnumber.ConfirmRequestRetentionWindowNs, uint64(c.retentionWindow))
	c.request = wire.AppendVarint(c.request, fieldnumber.ConfirmRequestGrantWindowNs, uint64(c.grantWindow))
	c.request = wire.AppendVarint(c.request, fieldnumber.ConfirmRequestLoopBit, c.loop.getBit())
	c.request = wire.AppendVarint(c.request, fieldnumber.ConfirmRequestLoopMask, c.loop.Set.mask.Load())
	c.request = wire.AppendVarint(c.request, fieldnumber.ConfirmRequestIncarnation, c.loop.Set.Incarnation)
	if c.needsHead {
		c.request = wire.AppendVarint(c.request, fieldnumber.ConfirmRequestNeedsHead, 1)
		c.needsHead = false
	}
	for index := range c.members {
		if indexes == nil || slices.Contains(indexes, index) {
			c.members[index].link.Send(c.request)
			messageCount++
		}
	}
	if c.relay != nil {
		c.request = wire.AppendVarint(c.request, fieldnumber.ConfirmRequestMayRelay, 1)
		c.relay.link.Send(c.request)
		messageCount++
	}
	if indexes == nil {
		c.lastFullRoundAt = c.now
	}
	c.lastRoundAt = c.now
	c.roundCount++
	return messageCount
}

// IsOverdue reports whether a read has waited for longer than a round normally takes.
func (c *Confirmer[T]) IsOverdue() bool {
	return len(c.waiters) > 0 && c.now > c.waiters[0].requestedAt+c.minInterval+c.latency.GetTimeout()
}

// CheckWaiters asks all members if a confirmation is overdue. The caller runs it about once a millisecond while it has reads.
func (c *Confirmer[T]) CheckWaiters() {
	if c.IsOverdue() && c.now >= c.lastFullRoundAt+max(retryPeriod, c.latency.GetSpacing()) {
		c.sendRound(nil)
	}
}

// CheckMembers asks all members, which keeps staleness and leases current without default reads, and replaces silent
// connections. The caller runs it about ten times a second.
func (c *Confirmer[T]) CheckMembers() {
	c.followMembers()
	for _, m := range c.members {
		if c.now-max(m.answeredAt, m.connectedAt) > unresponsiveAfter {
			m.link.Close()
			c.connectMember(m)
		}
	}
	c.checkRelay()
	c.sendRound(nil)
	// Without a majority nothing else would empty the list.
	c.waiters = slices.DeleteFunc(c.waiters, func(w waiter[T]) bool { return !w.tag.IsLive() })
}

func (c *Confirmer[T]) handleAnswer(index int, answer *genpinv1.ConfirmResponse) {
	confirmation, isNew := c.quorum.AddAnswer(index, answer)
	if !isNew {
		return
	}
	c.confirmedAt, confirmation.ReceivedAt = c.now, c.now
	c.leader = c.members[confirmation.Leader]
	confirmation.Leader = int(c.getLeaderRoute().specification.ID)
	if confirmation.RetentionWindow != 0 {
		confirmation.LeaseReduction = max(c.retentionWindow-confirmation.RetentionWindow, 0)
	}
	c.latency.AddSample(c.now - confirmation.NewestAt)
	c.handler.HandleConfirmation(confirmation)
	// The handler may append waiters, but they are too recent for this confirmation.
	count := 0
	for ; count < len(c.waiters) && c.waiters[count].requestedAt <= confirmation.NewestAt; count++ {
		if tag := c.waiters[count].tag; tag.IsLive() {
			c.handler.HandleConfirmed(tag, confirmation.Publication.PublishedGeneration)
		}
	}
	c.waiters = slices.Delete(c.waiters, 0, count)
}

// DescribeMismatch returns "" unless the address of a member refuses this gateway for its identity. Otherwise it returns
// the cause as a suffix of an error message.
func (c *Confirmer[T]) DescribeMismatch() string {
	for _, m := range c.members {
		if m.mismatch != nil {
			return "; " + m.mismatch.Message
		}
	}
	return ""
}

// GetRoundTrip returns the mean duration of a round.
func (c *Confirmer[T]) GetRoundTrip() time.Duration { return c.latency.Mean }

// GetConfirmedAt returns when the latest confirmation arrived, or selection.Never.
func (c *Confirmer[T]) GetConfirmedAt() time.Duration { return c.confirmedAt }

// TakeRoundCount returns the number of rounds since the previous call.
func (c *Confirmer[T]) TakeRoundCount() int {
	count := c.roundCount
	c.roundCount = 0
	return count
}

// Close closes the links, and leaves the LoopSet.
func (c *Confirmer[T]) Close() {
	c.loop.Set.mask.And(^c.loop.getBit())
	c.closeRelay()
	for _, m := range c.members {
		m.link.Close()
	}
}
