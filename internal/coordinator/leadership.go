package coordinator

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

// The failpoints of a publication, in order.
const (
	FailpointBeforePropose = "coordinator-before-propose"
	FailpointAfterPropose  = "coordinator-after-propose"
	FailpointAfterCommit   = "coordinator-after-commit"
	FailpointAfterAnnounce = "coordinator-after-announce"
)

// timeoutResolution is how often a leader applies the timeouts of the in-sync sets and of retention.
const timeoutResolution = 25 * time.Millisecond

// leadership is one period in which this member leads one term.
type leadership struct {
	term          uint64
	done          <-chan struct{}
	publisher     *publisher // guarded by coordinator.mutex
	wake          chan struct{}
	hostConnected chan struct{}
	announcement  atomic.Pointer[announcement]
	// windows are what gateways are told. The policies belong to announceWindows.
	windows         atomic.Pointer[windows]
	retentionPolicy windowPolicy
	grantPolicy     grantPolicy
	// member keeps the announced routes after the leadership, for a gateway that starts while the group has no majority.
	member *memberService
}

// announcement is an immutable copy of what gateways may know. It is read without a lock.
type announcement struct {
	publication *genpinv1.Publication
	// briefPublication lacks the lineage.
	briefPublication *genpinv1.Publication
	routes           *genpinv1.RouteTable
	routesVersion    uint64
	// changed is closed when publication or routes is replaced.
	changed chan struct{}

	// freshTime covers the acknowledged events and all sources, and eventFreshTime only the events.
	freshTime        time.Duration
	isFreshTimeKnown bool
	eventFreshTime   time.Duration
	// sources is ConfirmResponse.sources, or nil if eventFreshTime or the streams are unknown.
	sources *genpinv1.SourceList

	hasProposal  bool
	proposalTime time.Duration
	// hasOwnHead is set once this leadership has read the head of the outbox.
	hasOwnHead bool
	// declarationTime is when declarationCount, the sourceTracker's, last changed, or else when the leadership began.
	declarationTime  time.Duration
	declarationCount uint64
}

// canConfirm is false while the group resumes: a gateway would take the newest generation that it knows for the newest of all.
func (a *announcement) canConfirm() bool {
	return a.publication.PublishedGeneration != 0 || a.publication.IsClosed
}

// lead publishes until ctx ends or a proposal fails, which means that the leadership is ending.
func (c *coordinator) lead(ctx context.Context, term uint64, member *memberService) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := &leadership{term: term, done: ctx.Done(), wake: make(chan struct{}, 1), hostConnected: make(chan struct{}, 1)}
	l.member = member
	l.grantPolicy = grantPolicy{}
	c.mutex.Lock()
	l.publisher = newPublisher(getShardCounts(c.node.Config), &c.outbox, c.stateMachine.getState(), replication.GetEpoch(term), c.getTime())
	l.publisher.advanceMoves(c.stateMachine.getPlacement(), c.getTime())
	l.refreshAnnouncement(c.getTime())
	c.mutex.Unlock()
	c.announceWindows(l)
	c.leadership.Store(l)
	defer c.leadership.Store(nil)
	// While streams follow a source, publication waits for this leadership's first read of the head.
	wait.Notify(c.headRequested)
	c.node.Logger.Info("leading the coordinator group", "term", term)

	go c.applyTimeouts(ctx, l)
	go c.maintainWindows(ctx, l)
	go c.recordAddedHosts(ctx, l)
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		}
		if err := c.publishWatermark(ctx, l); err != nil {
			c.node.Logger.Info("stopped publishing", "term", term, "error", err)
			return
		}
	}
}

func (c *coordinator) applyTimeouts(ctx context.Context, l *leadership) {
	for wait.SleepAligned(ctx, timeoutResolution) == nil {
		c.mutex.Lock()
		now := c.getTime()
		l.publisher.setRoundTrips(c.node.Sites.GetHostRoundTrip)
		l.publisher.advanceTime(now)
		l.publisher.advanceMoves(c.stateMachine.getPlacement(), now)
		l.refreshAnnouncement(now)
		c.mutex.Unlock()
		l.wakePublisher()
	}
}

func (l *leadership) wakePublisher() {
	wait.Notify(l.wake)
}

// recordPublication has the sequencer record the next publication, if there is one that it lacks. That precedes the
// proposal instead of overlapping it, because reads at a proposed generation wait for its commit, and must not wait for
// the outbox.
func (c *coordinator) recordPublication(
	ctx context.Context, l *leadership,
) (*genpinv1.RecordPublicationRequest, *genpinv1.RecordPublicationResponse, error) {
	c.mutex.Lock()
	c.outbox.now = c.getTime()
	next, isDue := l.publisher.planProposal(0)
	isDue = isDue && next.published > max(l.publisher.announced.published, c.outbox.recorded)
	c.mutex.Unlock()
	if !isDue {
		return nil, nil, nil
	}
	request := &genpinv1.RecordPublicationRequest{HistoryId: next.historyID, Generation: next.published}
	response, err := c.sequencer.callRecordPublication(ctx, request)
	return request, response, err
}

// publishWatermark commits and announces the next record, if there is one.
func (c *coordinator) publishWatermark(ctx context.Context, l *leadership) error {
	request, response, recordError := c.recordPublication(ctx, l)
	allowedFloor := c.computeAllowedFloor()
	c.mutex.Lock()
	l.publisher.hasRecordFailed = recordError != nil
	if response != nil && request.Generation > c.outbox.recorded {
		c.outbox.recorded = request.Generation
		c.outbox.lineage = response.Lineage
	}
	now := c.getTime()
	c.outbox.now = now
	next, shouldPropose := l.publisher.planRecordedProposal(allowedFloor)
	shouldPropose = shouldPropose && !l.publisher.canDefer(next, now)
	command := next
	if command.lineage == l.publisher.announced.lineage {
		command.lineage = ""
	}
	if shouldPropose {
		l.publisher.startProposal(next, now)
		l.refreshAnnouncement(now)
	}
	c.mutex.Unlock()
	if !shouldPropose {
		return nil
	}
	c.node.Faults.Reach(FailpointBeforePropose)
	proposal, err := c.group.ProposeInTerm(ctx, l.term, command.encode())
	if err != nil {
		return err
	}
	c.node.Faults.Reach(FailpointAfterPropose)
	result, err := proposal.Wait(ctx)
	if err != nil {
		return err
	}
	if err, isRefused := result.(error); isRefused {
		return err
	}
	c.node.Faults.Reach(FailpointAfterCommit)
	c.mutex.Lock()
	l.publisher.announceRecord(next)
	l.refreshAnnouncement(c.getTime())
	c.mutex.Unlock()
	c.node.Faults.Reach(FailpointAfterAnnounce)
	l.wakePublisher()
	return nil
}

// refreshAnnouncement copies the publisher's state. The caller holds coordinator.mutex.
func (l *leadership) refreshAnnouncement(now time.Duration) {
	p, previous := l.publisher, l.announcement.Load()
	p.outbox.advanceFreshness(p.announced.published)
	next := &announcement{
		publication: p.describePublication(now), routesVersion: p.routesVersion,
		eventFreshTime: p.outbox.freshness.freshTime, sources: p.outbox.sources.getTable(&p.outbox.freshness),
		hasProposal: p.proposal != p.announced, proposalTime: p.proposalTime,
		hasOwnHead: p.firstHead != 0, declarationTime: now, declarationCount: p.outbox.sources.declarationCount,
	}
	next.freshTime, next.isFreshTimeKnown = p.outbox.sources.getFreshTime(&p.outbox.freshness)
	if previous != nil && previous.declarationCount == next.declarationCount {
		next.declarationTime = previous.declarationTime
	}
	next.briefPublication = next.publication
	if len(p.lineage) > 0 {
		next.publication = proto.CloneOf(next.briefPublication)
		next.publication.Lineage = p.lineage
	}
	if previous != nil && previous.routesVersion == next.routesVersion {
		next.routes = previous.routes
		if proto.Equal(previous.publication, next.publication) {
			next.changed = previous.changed
			l.announcement.Store(next)
			return
		}
	} else {
		next.routes = &genpinv1.RouteTable{Replicas: listRoutes(p.shards, nil)}
		select {
		case <-l.done: // The end of the leadership disconnects the replicas one by one.
		default:
			l.member.lastRoutes.Store(coordinatorpb.MergeRoutes(l.member.lastRoutes.Load(), next.routes))
		}
	}
	next.changed = make(chan struct{})
	l.announcement.Store(next)
	if previous != nil {
		close(previous.changed)
	}
}
