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
	// minLoopCount is the least number of a gateway's loops, which keep separate staleness.
	minLoopCount = 2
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
	check := announcementCheck{term: l.term, window: c.node.Config.GrantWindow, grants: c.stateMachine.getWindows().grants, lastIDs: map[*confirmStream]uint64{}}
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
	// A gateway answers max_staleness reads from one confirmation for at most window, or its element of grants if that is longer.
	window                          time.Duration
	grants                          map[string]time.Duration
	leadershipTime, declarationTime time.Duration
	// term is this leader's. Another leader's confirmation may have an id that has yet to arrive here.
	term uint64
	// lastIDs has each call's highestID as of the first check that saw one. The answers to higher ids have the sources.
	lastIDs map[*confirmStream]uint64
}

// confirmedLoops are the loops of one gateway that have applied a confirmation with the sources.
type confirmedLoops struct {
	callCount int
	// runningMask has the loops that ran at the time of their latest requests.
	confirmedMask, runningMask uint64
}

func (l confirmedLoops) isComplete() bool {
	return l.callCount >= minLoopCount && l.runningMask&^l.confirmedMask == 0
}

// isComplete reports whether each gateway has applied a later confirmation in every loop, or has had none for its window.
// The gateways are those of configured and of grants, and those that have called this member.
func (a *announcementCheck) isComplete(registry *gatewayRegistry, configured []membership.Member, now time.Duration) bool {
	// A gateway without a call may be running, with a confirmation of this leader or of an earlier one.
	contactTimes := map[string]time.Duration{}
	for _, gateway := range configured {
		contactTimes[gateway.Name] = a.leadershipTime
	}
	for gateway := range a.grants {
		contactTimes[gateway] = a.leadershipTime
	}
	hasUnconfirmedCall := false
	loopsByGateway := map[string]confirmedLoops{}
	for key := range registry.streams.Range {
		stream := key.(*confirmStream)
		contactTimes[stream.gateway] = a.leadershipTime
		isOwnTerm := cmp.Or(stream.confirmedTerm.Load(), a.term) == a.term
		highestID, confirmedID := stream.highestID.Load(), stream.confirmedID.Load()
		a.lastIDs[stream] = cmp.Or(a.lastIDs[stream], highestID)
		if lastID := a.lastIDs[stream]; isOwnTerm && lastID != 0 && confirmedID > lastID {
			loops := loopsByGateway[stream.gateway]
			loopsByGateway[stream.gateway] = confirmedLoops{
				loops.callCount + 1, loops.confirmedMask | stream.loopBit.Load(), loops.runningMask | stream.loopMask.Load(),
			}
		} else if now-a.declarationTime <= a.getWindow(stream.gateway) {
			hasUnconfirmedCall = true
		}
	}
	// A call that has left registry.streams has its end time by now.
	for gateway, endTime := range registry.endTimes.Range {
		contactTimes[gateway.(string)] = max(endTime.(time.Duration), a.leadershipTime)
	}
	for gateway, contactTime := range contactTimes {
		if !loopsByGateway[gateway].isComplete() && now-min(contactTime, a.declarationTime) <= a.getWindow(gateway) {
			return false
		}
	}
	return !hasUnconfirmedCall && now-a.leadershipTime > addClockTolerance(minGrantWindow)
}

func (a *announcementCheck) getWindow(gateway string) time.Duration {
	return addClockTolerance(max(a.window, a.grants[gateway]))
}

// addClockTolerance allows one percent for the rates of the clocks.
func addClockTolerance(window time.Duration) time.Duration { return window / 100 * 101 }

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
