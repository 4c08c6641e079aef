package coordinator

import (
	"context"
	"sync"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// progressBatchInterval separates the messages of a RelayProgress call, in each direction.
	progressBatchInterval = 2 * time.Millisecond
	// leaderPollInterval paces the waits for the end of an election, which are rare.
	leaderPollInterval = 2 * time.Millisecond
)

// progressRelay forwards the progress calls of this site's hosts to a leader at another site, on one stream. A follower
// learns of a new leader before any host can, so the hosts need not search across sites.
//
// It adds no state to the protocol: each host's call is one call to one leadership, and ends with that.
type progressRelay struct {
	coordinator *coordinator

	mutex sync.Mutex
	// uplink is nil while no call is being forwarded.
	uplink     *progressUplink
	lastCallID uint64
}

// progressUplink is one RelayProgress call.
type progressUplink struct {
	// ctx ends with the call, and when leader no longer leads.
	ctx     context.Context
	cancel  context.CancelFunc
	leader  membership.Member
	reports *batchQueue[*coordinatorpb.RelayedReport]
	// inboxByCallID is guarded by progressRelay.mutex. An inbox holds the latest message for its call.
	inboxByCallID map[uint64]chan *coordinatorpb.RelayedDirective
}

// waitForLeader returns the leader once that is another member or has begun its leadership here, and the zero Member
// after an election timeout.
func (c *coordinator) waitForLeader(ctx context.Context) membership.Member {
	ctx, cancel := context.WithTimeout(ctx, c.node.Timing.GetElectionTimeout())
	defer cancel()
	for {
		state, _ := c.group.WatchLeadership()
		isStarting := state.Leader == c.node.Name && c.leadership.Load() == nil
		if state.Leader != "" && !isStarting {
			return c.node.GetMembers().Coordinators.FindByName(state.Leader)
		}
		if wait.Sleep(ctx, leaderPollInterval) != nil {
			return membership.Member{}
		}
	}
}

// serveHost answers a host's call if this member leads, and forwards it if the leader is at another site than both.
func (r *progressRelay) serveHost(ctx context.Context, stream progressStream) error {
	c := r.coordinator
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if site := c.node.Spec.Site; first.Identity.GetSite() == site {
		if leader := c.waitForLeader(ctx); leader.ID != 0 && leader.Site != site {
			return r.forwardCall(leader, first, stream)
		}
	}
	return c.serveProgress(&resumedStream{progressStream: stream, first: first}, true)
}

// resumedStream is a progressStream whose first report has been received already.
type resumedStream struct {
	progressStream
	first *genpinv1.HostReport
}

func (s *resumedStream) Recv() (*genpinv1.HostReport, error) {
	if first := s.first; first != nil {
		s.first = nil
		return first, nil
	}
	return s.progressStream.Recv()
}

func (r *progressRelay) forwardCall(leader membership.Member, first *genpinv1.HostReport, stream progressStream) error {
	inbox := make(chan *coordinatorpb.RelayedDirective, 1)
	uplink, callID := r.addCall(leader, inbox)
	defer r.removeCall(uplink, callID)
	uplink.reports.addMessage(&coordinatorpb.RelayedReport{CallId: callID, Report: first})
	received := make(chan error, 1)
	go func() {
		// The end of the call is queued here, so that no report follows it.
		defer uplink.reports.addMessage(&coordinatorpb.RelayedReport{CallId: callID})
		for {
			report, err := stream.Recv()
			if err != nil {
				received <- err
				return
			}
			report.Identity = nil
			uplink.reports.addMessage(&coordinatorpb.RelayedReport{CallId: callID, Report: report})
		}
	}()
	for {
		select {
		case relayed := <-inbox:
			if relayed.Error != nil {
				return apierror.FromProto(relayed.Error)
			}
			if err := stream.Send(relayed.Directive); err != nil {
				return err
			}
		case err := <-received:
			return err
		case <-uplink.ctx.Done():
			return r.coordinator.newNotLeaderError()
		}
	}
}

func (r *progressRelay) addCall(
	leader membership.Member, inbox chan *coordinatorpb.RelayedDirective,
) (uplink *progressUplink, callID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.uplink == nil || r.uplink.leader != leader || r.uplink.ctx.Err() != nil {
		r.uplink = &progressUplink{
			leader: leader, reports: newBatchQueue(supersedesReport),
			inboxByCallID: map[uint64]chan *coordinatorpb.RelayedDirective{},
		}
		r.uplink.ctx, r.uplink.cancel = context.WithCancel(context.Background())
		go r.runUplink(r.uplink)
	}
	r.lastCallID++
	r.uplink.inboxByCallID[r.lastCallID] = inbox
	return r.uplink, r.lastCallID
}

// removeCall ends the uplink with its last call.
func (r *progressRelay) removeCall(uplink *progressUplink, callID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(uplink.inboxByCallID, callID)
	if len(uplink.inboxByCallID) == 0 {
		uplink.cancel()
	}
}

// supersedesReport holds because a report describes the whole host. Only a call's first one has more.
func supersedesReport(later, queued *coordinatorpb.RelayedReport) bool {
	return later.CallId == queued.CallId && queued.Report.GetIdentity() == nil
}

func (r *progressRelay) runUplink(uplink *progressUplink) {
	defer uplink.cancel()
	go r.coordinator.cancelAtLeaderChange(uplink.ctx, uplink.cancel, uplink.leader.Name)
	connection, err := r.coordinator.node.DialNode(uplink.leader.Name, uplink.leader.Address)
	if err != nil {
		return
	}
	stream, err := coordinatorpb.NewRelayServiceClient(connection).RelayProgress(uplink.ctx)
	if err != nil {
		return
	}
	go func() {
		// A failed Send also fails Recv.
		_ = uplink.reports.sendBatches(uplink.ctx, progressBatchInterval, func(reports []*coordinatorpb.RelayedReport) error {
			return stream.Send(&coordinatorpb.RelayedReports{Reports: reports})
		})
	}()
	for {
		batch, err := stream.Recv()
		if err != nil {
			return
		}
		r.mutex.Lock()
		for _, relayed := range batch.Directives {
			if inbox := uplink.inboxByCallID[relayed.CallId]; inbox != nil {
				replaceLatest(inbox, relayed)
			}
		}
		r.mutex.Unlock()
	}
}

// cancelAtLeaderChange calls cancel once this member no longer follows leader, or ctx has ended.
func (c *coordinator) cancelAtLeaderChange(ctx context.Context, cancel context.CancelFunc, leader string) {
	defer cancel()
	for {
		state, changed := c.group.WatchLeadership()
		if state.Leader != leader || wait.Receive(ctx, changed) != nil {
			return
		}
	}
}

// replaceLatest puts value into a channel of capacity 1 that has no other sender, and discards what that holds.
func replaceLatest[T any](channel chan T, value T) {
	select {
	case <-channel:
	default:
	}
	channel <- value
}
