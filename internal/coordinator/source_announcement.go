package coordinator

import (
	"cmp"
	"context"
	"time"

	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// announcementPollInterval paces the waits of AnnounceSources. The call is rare, and polling spares Confirm a notification.
	announcementPollInterval = 5 * time.Millisecond
	// A gateway has one Confirm call for each of its loops, which keep separate staleness.
	confirmCallsPerGateway = 2
)

// AnnounceSources implements CoordinatorMemberService.
func (s *memberService) AnnounceSources(ctx context.Context, request *coordinatorpb.AnnounceSourcesRequest) (*coordinatorpb.AnnounceSourcesResponse, error) {
	c := s.coordinator
	for c.getHeadGeneration() < request.Generation {
		if err := wait.Sleep(ctx, announcementPollInterval); err != nil {
			return nil, err
		}
	}
	l := c.leadership.Load()
	if l == nil {
		return &coordinatorpb.AnnounceSourcesResponse{}, nil
	}
	for !c.hasCommittedSources(l, request.Generation) {
		if c.leadership.Load() != l {
			return &coordinatorpb.AnnounceSourcesResponse{}, nil
		}
		if err := wait.Sleep(ctx, announcementPollInterval); err != nil {
			return nil, err
		}
	}
	grantWindow := max(c.node.Config.GrantWindow, c.stateMachine.getWindows().grant)
	// One percent allows for the rates of the clocks.
	check := announcementCheck{window: grantWindow / 100 * 101, lastIDs: map[*confirmStream]uint64{}}
	c.mutex.Lock()
	check.leadershipTime, check.declarationTime = l.publisher.startTime, l.announcement.Load().declarationTime
	c.mutex.Unlock()
	for !check.isComplete(&c.gateways, c.node.GetMembers().ListGateways(), c.getTime()) {
		if err := wait.Sleep(ctx, announcementPollInterval); err != nil {
			return nil, err
		}
	}
	// If this member still leads, every later leader reads a head with the sources before it confirms a staleness.
	if _, err := c.group.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	state := c.group.GetTermState()
	return &coordinatorpb.AnnounceSourcesResponse{IsLeader: state.IsLeader && state.Term == l.term}, nil
}

// announcementCheck decides when no gateway can use a confirmation from before declarationTime any more.
type announcementCheck struct {
	// window is how long a gateway answers max_staleness reads from one confirmation.
	window                          time.Duration
	leadershipTime, declarationTime time.Duration
	// lastIDs has each call's latest request as of the first check that saw one. The answers to later requests have the sources.
	lastIDs map[*confirmStream]uint64
}

// isComplete reports whether each gateway has applied a later confirmation, or has had none for window.
// The gateways are those of configured, and those that have called this member.
func (a *announcementCheck) isComplete(registry *gatewayRegistry, configured []membership.Member, now time.Duration) bool {
	if now-a.declarationTime > a.window {
		return true
	}
	hasUnconfirmedCall := false
	confirmedCounts := map[string]int{}
	for key := range registry.streams.Range {
		stream := key.(*confirmStream)
		requestID, confirmedID := stream.requestID.Load(), stream.confirmedID.Load()
		a.lastIDs[stream] = cmp.Or(a.lastIDs[stream], requestID)
		if lastID := a.lastIDs[stream]; lastID != 0 && confirmedID > lastID {
			confirmedCounts[stream.gateway]++
		} else {
			hasUnconfirmedCall = true
		}
	}
	// A gateway without a call may be running, with a confirmation of this leader or of an earlier one.
	contactTimes := map[string]time.Duration{}
	for _, gateway := range configured {
		contactTimes[gateway.Name] = a.leadershipTime
	}
	for gateway, endTime := range registry.endTimes.Range {
		contactTimes[gateway.(string)] = max(endTime.(time.Duration), a.leadershipTime)
	}
	for gateway, contactTime := range contactTimes {
		if confirmedCounts[gateway] < confirmCallsPerGateway && now-contactTime <= a.window {
			return false
		}
	}
	return !hasUnconfirmedCall
}

func (c *coordinator) hasCommittedSources(l *leadership, generation uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return l.publisher.hasCommittedSources(generation)
}

// getHeadGeneration returns the latest head whose sources this member has recorded, which a leader's announcement reflects.
func (c *coordinator) getHeadGeneration() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.outbox.sources.getHead()
}

func (c *coordinator) getWideningGeneration(published uint64) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.outbox.sources.getWideningGeneration(published)
}
